"""Members whom a long fork puts in conflict, and whose outcome is known without replaying them.

A server that was away has missed the joins and leaves of a great many members, and has nothing to
say about them. Take one whose events are regular (see `lineage`), and who has one value in the
states that were away and a later one in all the others. The full conflicted set holds a last
stretch of that member's events, and they are replayed in order. If every setting that the replay
can show them allows each after the one before, the last one wins. The verdict on the first does not
matter: if it fails, the second reads it all the same, as its own auth event.

So the forks that were away are given the later value, and the resolver sees no conflict. No other
event reads that key. These events bear on others only by what they cite, which is kept exact: it is
left out of the counts of the forks that were away, the conflicted subgraph is walked from it, and
a ban takes its sender's event to the head of the order.
A member for whom any of this stops being true is *woken*, and resolved like any other.
"""

import secrets
from collections import Counter
from collections.abc import Callable, Collection, Iterable, Iterator
from itertools import product
from math import prod

from msgspec import Struct
from msgspec.structs import replace

from cairn.protocol.auth import check_against_state
from cairn.protocol.events import Event
from cairn.protocol.names import JOIN_RULES_KEY, MEMBER, POWER_LEVELS_KEY, StateKey
from cairn.rooms.model import StateVersion
from cairn.rooms.resolution.lineage import UNREAD, Lineages, net_changes
from cairn.rooms.resolution.replay import Replay
from cairn.rooms.store.auth_graph import AuthGraph
from cairn.rooms.store.event_store import EventStore
from cairn.rooms.store.history import Difference, StateHistory
from cairn.rooms.store.outline import outline

CHECKS_PER_MEMBER = 64
"""If a form needs more, it is cheaper to wake those who have it. The result is the same."""


class _Bystander(Struct, gc=False):
    later: int
    forked: int
    """The value in the states that were away, or 0."""
    forms: int = 0
    is_whole: bool = False
    """Whether the member's whole past has been found regular."""


class Bystanders:
    def __init__(
        self, events: EventStore, graph: AuthGraph, history: StateHistory, tick: Callable[[], None]
    ) -> None:
        self.members: dict[str, _Bystander] = {}
        self.known_from = 0
        """Nothing is known of their events with lower numbers."""
        self._events = events
        self._graph = graph
        self._history = history
        self._tick = tick
        self._lineages = Lineages(graph, tick)
        self._users: Counter[int] = Counter()
        """How many have each form, by its place."""
        self._rooted: set[int] = set()
        self._has_read_pasts = False
        self._watched: set[StateKey] = set()
        self._named: set[int] = set()
        """The power levels whose users have been woken."""
        self._allowed: set[tuple[int, tuple[int, ...]]] = set()

    def choose(self, old: StateVersion, new: StateVersion) -> tuple[Difference, Counter[int]]:
        """Gives the way back from `new` to `old` for all other keys, and the citations left out."""
        node = self._graph.node
        replaced, removed = net_changes(self._history, old, new, self._tick)
        back = {node(number).key: (0, number) for number in self._in_order(removed)}
        # A key that was removed and set again looks new, so it is kept out.
        again = {self._history.get(new, key) for key in back}
        pairs = (pair for pair in replaced.items() if pair[0] not in again)
        later: Counter[int] = Counter()
        for lineage in self._lineages.regular(pairs, is_whole=False):
            member = _Bystander(lineage.newest, replaced.pop(lineage.newest))
            self.members[lineage.user] = member
            self._set_forms(member, lineage.forms)
            self.known_from = max(self.known_from, member.forked)
            for place in lineage.later:
                later[place] += 1
        for number in self._in_order(replaced):
            key = node(number).key
            back[key] = number, replaced[number] or back.get(key, (0, 0))[1]
        citations: Counter[int] = Counter()
        for place, count in later.items():
            citations.update(dict.fromkeys(self._lineages.forms[place].cited, count))
        return {key: pair for key, pair in back.items() if pair[0] != pair[1]}, citations

    def read_pasts(self) -> None:
        """This takes long, so it needs no lock but one of its own. `absorb_pasts` completes it."""
        if self._has_read_pasts:
            return
        starts = (member.forked for member in list(self.members.values()) if member.forked)
        for lineage in self._lineages.regular(((n, n) for n in starts), is_whole=True):
            if (member := self.members.get(lineage.user)) is not None:
                self._set_forms(member, member.forms | lineage.forms)
                member.is_whole = True
        self._has_read_pasts = True

    def absorb_pasts(self) -> list[str]:
        """Gives who must wake."""
        if not (self._has_read_pasts and self.known_from):
            return []
        self.known_from, self._watched = 0, set()
        return [user for user, each in self.members.items() if each.forked and not each.is_whole]

    def among(self, keys: Iterable[StateKey]) -> list[str]:
        members = self.members
        return [user for kind, user in keys if user in members and kind == MEMBER]

    def release(self, user: str) -> tuple[int, list[int]]:
        """Gives a member's value in the states that were away, and its events since."""
        member, node, key = self.members.pop(user), self._graph.node, (MEMBER, user)
        self._set_forms(member, 0)
        if not self.members:
            self.known_from = 0
        number, since = member.later, []
        while number:
            self._tick()
            since.append(number)
            # The forked event is not read here: many may wake at once, and those lie far apart.
            if member.forked in (auth := node(number).auth):
                break
            number = next((cited for cited in auth if node(cited).key == key), 0)
        return member.forked, since

    def changed_roots(self) -> list[tuple[int, int]]:
        """Citations that began or ended since the last call. The citer is a form, and negative."""
        in_use = set(+self._users)
        changed, self._rooted = in_use ^ self._rooted, in_use
        forms = self._lineages.forms
        return [(cited, -1 - place) for place in changed for cited in forms[place].cited]

    def in_doubt(self, replay: Replay, changed_keys: Collection[StateKey]) -> list[str]:
        """Who must wake, now that the replay is done for everyone else."""
        if self._watched and self._watched.isdisjoint(changed_keys):
            return []
        watched, unsafe, named = {POWER_LEVELS_KEY}, 0, set()
        for place in +self._users:
            self._tick()
            cited = {self._graph.node(n).key: n for n in self._lineages.forms[place].cited}
            own = {JOIN_RULES_KEY: 0} | cited
            choices = {key: {n, *replay.values_of(key)} for key, n in own.items()}
            watched.update(own)
            named |= choices[POWER_LEVELS_KEY]
            if not self._is_safe(place, choices):
                unsafe |= 1 << place
        doubted = self.among(self._users_of(named - self._named))
        self._watched, self._named = watched, self._named | named
        if unsafe:
            doubted += [user for user, member in self.members.items() if member.forms & unsafe]
        return doubted

    def _in_order(self, numbers: Iterable[int]) -> Iterator[int]:
        for number in sorted(numbers):
            self._tick()
            yield number

    def _set_forms(self, member: _Bystander, forms: int) -> None:
        changed, member.forms = member.forms ^ forms, forms
        while changed:
            place = changed.bit_length() - 1
            self._users[place] += 1 if forms >> place & 1 else -1
            changed ^= 1 << place

    def _users_of(self, power_levels: Iterable[int]) -> Iterator[StateKey]:
        """A form stands only for members who have the default level."""
        for number in power_levels:
            users = self._events.original(number).content.get("users")
            yield from ((MEMBER, user) for user in (users if isinstance(users, dict) else ()))

    def _is_safe(self, place: int, choices: dict[StateKey, set[int]]) -> bool:
        if self._lineages.forms[place].before == UNREAD:
            return True
        if prod(map(len, choices.values())) > CHECKS_PER_MEMBER * self._users[place]:
            return False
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
