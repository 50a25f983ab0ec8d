"""A room as scripted servers know it: enough to build valid events and to answer for them."""

import time
from collections import deque
from collections.abc import Callable, Iterable, Sequence

from sim.matrix.events import CREATE, JOIN_RULES, MEMBER, POWER_LEVELS, Event, StateKey
from sim.matrix.signing import Json, Signer

MAX_PARENTS = 10


class UnknownHistoryError(LookupError):
    """The answer would need an event that this room does not hold."""


class Room:
    """A room's graph, shared by the scripted servers of one `Federation`.

    It neither authorises events nor resolves state: for each key the deepest event wins. That is
    exact as long as forks leave each other's keys and powers alone. A script with real conflicts
    passes `parents` and `auth` itself, and compares outcomes with an oracle.

    With `keep`, only that many recent events are held, besides the tips and the current state.
    """

    def __init__(self, room_id: str, version: int, keep: int | None = None) -> None:
        self.id = room_id
        self.version = version
        self.events: dict[str, Event] = {}
        self.state: dict[StateKey, Event] = {}
        self.tips: dict[str, Event] = {}
        """Published events without a published child: the default parents of the next one."""
        self.pushed: dict[str, Event] = {}
        """Events that came in a transaction, and so are not a scripted server's own."""
        self.hearers: list[Callable[[Room, Event], None]] = []
        """Each is told of the scripted servers' own events."""
        self._state_before: dict[str, dict[StateKey, Event]] = {}
        self._cited: set[str] = set()
        self._keep = keep
        self._recent: deque[Event] = deque()

    def build(
        self,
        signer: Signer,
        sender: str,
        kind: str,
        content: Json,
        *,
        state_key: str | None = None,
        parents: Sequence[Event] | None = None,
        auth: Iterable[Event] | None = None,
        timestamp_ms: int | None = None,
    ) -> Event:
        """Sign a new event and hold it, unpublished: it is served on request but is not a tip."""
        parents = list(self.tips.values())[:MAX_PARENTS] if parents is None else parents
        auth = self.auth_events(sender, kind, content, state_key) if auth is None else auth
        fields = {
            "room_id": self.id,
            "sender": sender,
            "type": kind,
            "content": content,
            "prev_events": [parent.id for parent in parents],
            "auth_events": [event.id for event in auth],
            "depth": 1 + max((parent.depth for parent in parents), default=0),
            "origin_server_ts": timestamp_ms or time.time_ns() // 1_000_000,
        }
        if state_key is not None:
            fields["state_key"] = state_key
        event = Event.sign(fields, self.version, signer)
        self.hold(event)
        return event

    def add(
        self, signer: Signer, sender: str, kind: str, content: Json, state_key: str | None = None
    ) -> Event:
        """Build an event on the tips and publish it, so that the next one follows it."""
        event = self.build(signer, sender, kind, content, state_key=state_key)
        self.publish(event)
        return event

    def hold(self, event: Event) -> None:
        if event.id in self.events:
            return
        self.events[event.id] = event
        if self._keep is not None:
            self._recent.append(event)
            if len(self._recent) > self._keep:
                self._forget(self._recent.popleft())

    def apply(self, event: Event) -> None:
        """Let `event` count in the current state, from which auth events are chosen."""
        if (key := event.state_key) is not None:
            current = self.state.get(key)
            if current is None or event.depth > current.depth:
                self.state[key] = event

    def publish(self, event: Event) -> None:
        """Make `event` part of the graph that later events build on. Order does not matter."""
        self.hold(event)
        self.apply(event)
        for parent in event.parents:
            self.tips.pop(parent, None)
            self._cited.add(parent)
        if event.id not in self._cited:
            self.tips[event.id] = event
        if self.hearers and event.id not in self.pushed and self.pushed.keys() & event.parents:
            for hear in self.hearers:
                hear(self, event)

    def enter(
        self, join: Event, state: Iterable[Event], auth_chain: Iterable[Event], *, partial: bool
    ) -> None:
        """Start from a `/send_join` reply. The join follows everything that came before it.

        A partial state is never served: whoever asked would believe it, and lose their members.
        """
        before = {event.state_key: event for event in state if event.state_key is not None}
        for event in (*auth_chain, *before.values()):
            self.events.setdefault(event.id, event)
        if not partial:
            self._state_before[join.id] = before
        self.state.update(before)
        self._cited.update(self.tips.keys() - {join.id})
        self.tips.clear()
        self.publish(join)

    def state_before(self, event_id: str) -> dict[StateKey, Event]:
        """Walks all history back to our joins, so it suits tests rather than load."""
        if event_id in self._state_before:
            return self._state_before[event_id]
        candidates: list[Event] = []
        waiting = list(self.get(event_id).parents)
        seen = set(waiting)
        while waiting:
            event = self.get(waiting.pop())
            candidates.append(event)
            if event.id in self._state_before:
                candidates.extend(self._state_before[event.id].values())
            else:
                waiting.extend(set(event.parents) - seen)
                seen.update(event.parents)
        candidates.sort(key=lambda event: event.depth)
        return {event.state_key: event for event in candidates if event.state_key is not None}

    def auth_chain(self, events: Iterable[Event]) -> list[Event]:
        # From version 12 no event lists the create event, yet every chain holds it.
        chain = {self.state[CREATE].id: self.state[CREATE]}
        waiting = [event_id for event in events for event_id in event.auth]
        while waiting:
            if (event_id := waiting.pop()) not in chain:
                chain[event_id] = self.get(event_id)
                waiting.extend(chain[event_id].auth)
        return list(chain.values())

    def walk_back(self, start: Iterable[str], stop: Iterable[str], limit: int) -> list[Event]:
        """Held events from `start` backwards, nearest first, not entering `stop`."""
        found: list[Event] = []
        seen = set(stop)
        waiting = deque(start)
        while waiting and len(found) < limit:
            event_id = waiting.popleft()
            if event_id not in seen and (event := self.events.get(event_id)):
                seen.add(event_id)
                found.append(event)
                waiting.extend(event.parents)
        return found

    def get(self, event_id: str) -> Event:
        try:
            return self.events[event_id]
        except KeyError:
            raise UnknownHistoryError(event_id) from None

    def auth_events(
        self, sender: str, kind: str, content: Json, state_key: str | None
    ) -> list[Event]:
        keys = [POWER_LEVELS, (MEMBER, sender)]
        if self.version < 12:
            keys.append(CREATE)
        if kind == MEMBER and state_key is not None:
            if state_key != sender:
                keys.append((MEMBER, state_key))
            if content.get("membership") in ("join", "invite", "knock"):
                keys.append(JOIN_RULES)
        return [self.state[key] for key in keys if key in self.state]

    def _forget(self, event: Event) -> None:
        self._cited.difference_update(event.parents)
        self.pushed.pop(event.id, None)
        is_state = event.state_key is not None and self.state.get(event.state_key) is event
        if not is_state and event.id not in self.tips:
            self.events.pop(event.id, None)
