"""A room judged by Synapse's own auth and resolution code. It uses nothing of Cairn's.

Synapse computes auth differences in its database, so those are done here by brute force.
"""

from synapse import event_auth
from synapse.api.errors import SynapseError
from synapse.api.room_versions import KNOWN_ROOM_VERSIONS
from synapse.events import make_event_from_dict
from synapse.state import v1, v2
from synapse.storage.databases.main.event_federation import StateDifference

# Malformed content makes Synapse raise these instead of rejecting. It keeps the event out too.
REFUSALS = (SynapseError, LookupError, TypeError, ValueError, AttributeError)


def run(coroutine):
    """The result of a coroutine that never really waits."""
    try:
        coroutine.send(None)
    except StopIteration as stop:
        return stop.value
    raise AssertionError("The coroutine waited")


class Oracle:
    """Add events parents first. A state is a dict from (type, state key) to event ID."""

    def __init__(self, version):
        self.version = KNOWN_ROOM_VERSIONS[version]
        self.room_id = None
        self.events = {}
        self.rejected = set()
        self.state_before = {}
        self.state_after = {}
        self.auth_chains = {}
        """Each event's auth ancestors, itself included."""
        self._resolved = {}

    def add(self, pdu):
        """Judge a signed event against its auth events and the state before it. Gives its ID."""
        event = make_event_from_dict(pdu, self.version)
        event_id = event.event_id
        self.room_id = self.room_id or event.room_id
        before = self.resolve(event.prev_event_ids())
        after = before
        if not (self._passes_own_auth(event) and self._allowed(event, before)):
            self.rejected.add(event_id)
            event = make_event_from_dict(pdu, self.version, rejected_reason="auth_error")
        elif event.is_state():
            after = {**before, (event.type, event.state_key): event_id}
        self.events[event_id] = event
        self.state_before[event_id], self.state_after[event_id] = before, after
        chains = (self.auth_chains[cited] for cited in event.auth_event_ids())
        self.auth_chains[event_id] = frozenset([event_id]).union(*chains)
        return event_id

    def resolve(self, tips):
        """The state after these events: a room's current state, if they are its extremities."""
        tips = frozenset(tips)
        if tips not in self._resolved:
            self._resolved[tips] = self.resolve_states([self.state_after[t] for t in sorted(tips)])
        return self._resolved[tips]

    def resolve_states(self, states):
        if len(states) < 2:
            return states[0] if states else {}
        if self.version.identifier == "1":
            return dict(
                run(
                    v1.resolve_events_with_store(
                        self.room_id, self.version, states, None, self.get_events
                    )
                )
            )
        resolving = v2.resolve_events_with_store(
            self, self.room_id, self.version, states, None, self
        )
        return dict(run(resolving))

    def allowed_by(self, event_id, state):
        """Whether a state allows an event. If the current state does not, it is soft-failed."""
        return self._allowed(self.events[event_id], state)

    def passes_own_auth(self, event_id):
        return self._passes_own_auth(self.events[event_id])

    def auth_difference(self, state_sets):
        chains = [set().union(*(self.auth_chains[each] for each in ids)) for ids in state_sets]
        return set.union(*chains) - set.intersection(*chains)

    def conflicted_subgraph(self, conflicted):
        """The events on an auth path from one conflicted event to another, both ends included."""
        behind = set().union(*(self.auth_chains[each] for each in conflicted))
        return {each for each in behind if not self.auth_chains[each].isdisjoint(conflicted)}

    def _passes_own_auth(self, event):
        try:
            event_auth.validate_event_for_room_version(event)
            run(event_auth.check_state_independent_auth_rules(self, event))
            cited = [self.events[each] for each in event.auth_event_ids()]
            event_auth.check_state_dependent_auth_rules(event, cited)
        except REFUSALS:
            return False
        return True

    def _allowed(self, event, state):
        try:
            keys = event_auth.auth_types_for_event(self.version, event)
            read = [self.events[state[key]] for key in keys if key in state]
            event_auth.check_state_dependent_auth_rules(event, read)
        except REFUSALS:
            return False
        return True

    # The clock and the store that Synapse asks for.

    async def sleep(self, duration):
        pass

    async def get_events(self, event_ids, redact_behaviour=None, allow_rejected=False):
        return {each: self.events[each] for each in event_ids}

    async def get_auth_chain_difference(self, room_id, state_sets, conflicted, extra):
        subgraph = None if conflicted is None else self.conflicted_subgraph(conflicted)
        return StateDifference(
            auth_difference=self.auth_difference(state_sets), conflicted_subgraph=subgraph
        )
