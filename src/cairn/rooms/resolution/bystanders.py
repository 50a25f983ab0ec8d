"""Members whom a long fork puts in conflict, and whose outcome is known without replaying them.

A server that was away has missed the joins and leaves of a great many members, and has nothing to
say about them. Take one whose events are regular (see `lineage`), and who has one value in the
states that were away and a later one in all the others. The full conflicted set holds a last
stretch of that member's events, and they are replayed in order. If every setting that the replay
can show them allows each after the one before, the last one wins. The verdict on the first does not
matter: if it fails, the second reads it all the same, as its own auth event.

So the forks that were away are given the later value, and the resolver sees no conflict. No other
event reads that key. These events bear on others only by what they cite, which is kept exact: it is
left out of the counts of the forks that were away, and the conflicted subgraph is walked from it.
A member for whom any of this stops being true is *woken*, and resolved like any other.
"""

import secrets
from collections import Counter
from collections.abc import Callable, Collection, Iterable, Iterator
from itertools import product

from msgspec.structs import replace

from cairn.protocol.auth import check_against_state
from cairn.protocol.events import Event
from cairn.protocol.names import JOIN_RULES_KEY, MEMBER, POWER_LEVELS_KEY, StateKey
from cairn.rooms.auth_graph import AuthGraph
from cairn.rooms.event_store import EventStore
from cairn.rooms.history import Difference, StateHistory
from cairn.rooms.model import StateVersion
from cairn.rooms.outline import outline
from cairn.rooms.resolution.lineage import UNREAD, Lineage, Lineages, net_changes
from cairn.rooms.resolution.replay import Replay


class Bystanders:
    """Each is known by the number of its later value."""

    def __init__(
        self, events: EventStore, graph: AuthGraph, history: StateHistory, tick: Callable[[], None]
    ) -> None:
        self.forked: dict[int, int] = {}
        """The value of each in the states that were away, or 0."""
        self._events = events
        self._graph = graph
        self._history = history
        self._tick = tick
        self._version = 0
        self._lineages = Lineages(graph, tick)
        self._forms: dict[int, int] = {}
        self._users: Counter[int] = Counter()
        """How many have each form, by its place."""
        self._rooted: set[int] = set()
        self._read_down_to = 0
        self._watched: set[StateKey] = set()
        self._named: set[int] = set()
        """The power levels whose users have been woken."""
        self._allowed: set[tuple[int, tuple[int, ...]]] = set()

    def choose(self, old: StateVersion, new: StateVersion) -> tuple[Difference, Counter[int]]:
        """Gives the way back from `new` to `old` for all other keys, and the citations left out."""
        self._version, node = new, self._graph.node
        replaced, removed = net_changes(self._history, old, new, self._tick)
        later: Counter[int] = Counter()

        def regular(lineage: Lineage) -> None:
            self.forked[lineage.newest] = replaced.pop(lineage.newest)
            self._note_forms(lineage.newest, lineage.forms)
            for place in lineage.later:
                later[place] += 1

        # A key that was removed and set again looks new, so it is kept out.
        back = {self._tick() or node(number).key: (0, number) for number in sorted(removed)}
        again = {self._history.get(new, key) for key in back}
        self._lineages.read(((n, f) for n, f in replaced.items() if n not in again), False, regular)
        self._read_down_to = max(self.forked.values(), default=0)
        for number in sorted(replaced):
            self._tick()
            key = node(number).key
            back[key] = number, replaced[number] or back.get(key, (0, 0))[1]
        citations: Counter[int] = Counter()
        for place, count in later.items():
            citations.update(dict.fromkeys(self._lineages.forms[place].cited, count))
        return {key: pair for key, pair in back.items() if pair[0] != pair[1]}, citations

    def among(self, keys: Iterable[StateKey]) -> list[int]:
        found = []
        for key in keys if self.forked else ():
            self._tick()
            if key[0] == MEMBER and (number := self._later_value(key)) in self.forked:
                found.append(number)
        return found

    def release(self, number: int) -> tuple[StateKey, int, list[int]]:
        """Gives a member's key, its value in the states that were away, and its events since."""
        forked, node = self.forked.pop(number), self._graph.node
        self._note_forms(number, 0)
        key, since = node(number).key, []
        while number != forked:
            self._tick()
            since.append(number)
            number = next((cited for cited in node(number).auth if node(cited).key == key), 0)
        return key, forked, since

    def changed_roots(self) -> Iterator[tuple[int, int]]:
        """Citations that began or ended since the last call. The citer is a form, and negative."""
        in_use = {place for place, count in self._users.items() if count}
        changed, self._rooted = in_use ^ self._rooted, in_use
        for place in changed:
            for cited in self._lineages.forms[place].cited:
                yield cited, -1 - place

    def read_down_to(self, floor: int) -> list[int]:
        """Events from `floor` on may be replayed. Gives who must wake."""
        if floor >= self._read_down_to:
            return []
        irregular = set(self.forked)

        def regular(lineage: Lineage) -> None:
            irregular.remove(lineage.newest)
            self._note_forms(lineage.newest, lineage.forms)

        self._lineages.read(self.forked.items(), True, regular)
        self._read_down_to, self._watched = 0, set()
        return list(irregular)

    def in_doubt(
        self, replay: Replay, changed_keys: Collection[StateKey], full_set: Collection[int]
    ) -> list[int]:
        """Who must wake, now that the replay is done for everyone else."""
        if self._watched and self._watched.isdisjoint(changed_keys):
            return []
        watched, unsafe, named = {POWER_LEVELS_KEY}, 0, set()
        for place in [place for place, count in self._users.items() if count]:
            self._tick()
            cited = {self._graph.node(n).key: n for n in self._lineages.forms[place].cited}
            own = {JOIN_RULES_KEY: 0} | cited
            choices = {key: {n, *replay.values_of(key)} for key, n in own.items()}
            watched.update(own)
            named |= choices[POWER_LEVELS_KEY]
            # A ban would take its sender's event with it, to the head of the order.
            is_pulled = any(key[0] == MEMBER and n in full_set for key, n in cited.items())
            if is_pulled or not self._is_safe(place, choices):
                unsafe |= 1 << place
        doubted = self.among(self._users_of(named - self._named))
        self._watched, self._named = watched, self._named | named
        for number, forms in self._forms.items() if unsafe else ():
            self._tick()
            if forms & unsafe:
                doubted.append(number)
        return doubted

    def _later_value(self, key: StateKey) -> int:
        return self._history.get(self._version, key)

    def _note_forms(self, number: int, forms: int) -> None:
        before = self._forms.pop(number, 0)
        changed = before ^ forms
        while changed:
            place = changed.bit_length() - 1
            self._users[place] += 1 if forms >> place & 1 else -1
            changed ^= 1 << place
        if forms:
            self._forms[number] = forms

    def _users_of(self, power_levels: Iterable[int]) -> Iterator[StateKey]:
        """A form stands only for members who have the default level."""
        for number in power_levels:
            users = self._events.original(number).content.get("users")
            yield from ((MEMBER, user) for user in (users if isinstance(users, dict) else ()))

    def _is_safe(self, place: int, choices: dict[StateKey, set[int]]) -> bool:
        if self._lineages.forms[place].before == UNREAD:
            return True
        for numbers in product(*choices.values()):
            self._tick()
            if (place, numbers) not in self._allowed:
                if not self._allows(dict(zip(choices, numbers, strict=True)), place):
                    return False
                self._allowed.add((place, numbers))
        return True

    def _allows(self, state: dict[StateKey, int], place: int) -> bool:
        """Judges a form as the event of a member whom no power levels can have named."""
        room_id, form = self._events.room_id, self._lineages.forms[place]
        sender = user = f"@{secrets.token_hex()}:{self._lineages.servers[place]}"
        authorities: dict[StateKey, Event] = {(MEMBER, user): outline(room_id, user, form.before)}
        for key, number in state.items():
            if key[0] == MEMBER:
                sender = key[1]
                authorities[key] = outline(room_id, sender, self._graph.node(number).membership)
            elif number:
                authorities[key] = self._events.original(number)
        event = replace(outline(room_id, user, form.membership), sender=sender)
        return check_against_state(event, self._events.version, authorities.get) is None
