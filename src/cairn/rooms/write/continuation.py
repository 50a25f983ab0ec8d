"""Whether a state can have come from an extremity's by further events alone.

If so, it has lost nothing that the extremity holds, whoever gave it to us: each change was made by
someone whom the extremity's state, or an earlier such change, allows to make it.
"""

from functools import cached_property

from cairn.cluster.shard.tables import Keep, Records, Retention
from cairn.protocol.auth import check_against_state
from cairn.protocol.events import Event
from cairn.protocol.names import (
    HISTORY_VISIBILITY,
    JOIN_RULES,
    MEMBER,
    POWER_LEVELS_KEY,
    SERVER_ACL,
    THIRD_PARTY_INVITE,
    StateKey,
)
from cairn.rooms.model import StateVersion
from cairn.rooms.store.head import Tip
from cairn.rooms.stored_room import StoredRoom
from cairn.runtime.cache import FixedCache, fixed_cache
from cairn.runtime.memory import MIB, MemoryClass

CLOCK_ERROR_MS = 3_600_000
_LABELS = {f"m.room.{each}" for each in ("topic", "name", "avatar", "pinned_events")}
"""They allow and forbid nothing, so a wrong clock is a better guess than a fork that voids bans."""
_GUARDS = {JOIN_RULES, SERVER_ACL, HISTORY_VISIBILITY, THIRD_PARTY_INVITE}
_GUARDS |= {"m.room.encryption", "m.room.guest_access"}
"""They keep people out. Any other value gives way to a newer one that is dated before it, if a ban
or a join would be lost otherwise: that error ends when another server cites the extremity."""

REPLACED = Records(
    1620, "values that gaps replaced", int, Retention(Keep.FLOOR, "At most one for a state event.")
)
"""By room and event number: the value that a trusted server says it follows, or 0 if it denies."""

_answers: "FixedCache[tuple[int, ...], bool]" = fixed_cache(MemoryClass("continuations", MIB), 300)


def continues(room: StoredRoom, tip: Tip, state: StateVersion) -> bool:
    """Needs the room's lock. Takes time that follows the states' difference, and pauses."""
    key = room.history.owner, tip.state, tip.depth, state
    if (answer := _answers.get(key)) is None:
        answer = _answers[key] = tip.state == state or _Proof(room, tip, state).holds()
    return answer


def doubts(room: StoredRoom, tip: Tip, state: StateVersion) -> dict[int, int]:
    """Events with the tip's values, if the state continues it only should they follow those."""
    if continues(room, tip, state):
        return {}
    assumed = dict[int, int]()
    return assumed if _Proof(room, tip, state, assumed).holds() else {}


def note_replaced(room: StoredRoom, number: int, value: int) -> None:
    REPLACED.put(room.shard, room.room_id, number, value=value)
    _answers.clear()


class _Proof:
    def __init__(
        self, room: StoredRoom, tip: Tip, state: StateVersion, assumed: dict[int, int] | None = None
    ) -> None:
        """With `assumed`, it notes there what nobody has yet been asked, and takes that as true."""
        self._room, self._tip, self._state, self._assumed = room, tip, state, assumed
        self._proven: set[int] = set()
        self._rivals: set[int] = set()
        """Those whose own line of values does not lead to the tip's."""

    def holds(self) -> bool:
        room = self._room
        changed = {new for _, new in room.history.difference(self._tip.state, self._state).values()}
        if 0 in changed:
            return False
        for number in self._new_behind(changed):
            if self._follows(number):
                self._proven.add(number)
            elif number in changed:
                return False
            room.shard.pause()
        return changed <= self._proven and self._rivals_stand(changed & self._rivals)

    def _rivals_stand(self, rivals: set[int]) -> bool:
        """Each must itself beat the tip's value, as what it cites may never have met that.

        If one does not, the tip counts, unless that would undo some other membership too.
        """
        node = self._room.graph.node
        lost = {node(number).key for number in rivals if not self._wins(number)}
        return not lost or bool(self._voided - lost)

    def _new_behind(self, changed: set[int]) -> list[int]:
        """These and their auth chains, less the tip's state and its chain. Oldest first."""
        room, graph = self._room, self._room.graph
        swaps = room.history.difference(room.current, self._tip.state).values()
        counts = graph.recount(swaps, graph.count, room.shard.pause)
        new, pending = set[int](), list(changed)
        while pending:
            if (number := pending.pop()) not in new and not (
                counts[number][1] if number in counts else graph.count(number)
            ):
                new.add(number)
                pending += graph.node(number).auth
            room.shard.pause()
        return sorted(new)

    def _follows(self, number: int) -> bool:
        room, node = self._room, self._room.graph.node(number)
        cited = {room.graph.node(each).key: each for each in node.auth}

        def ground(key: StateKey) -> int:
            is_proven = cited.get(key) in self._proven
            return cited[key] if is_proven else room.state_number(key, self._tip.state)

        def lookup(key: StateKey) -> Event | None:
            return room.event(found) if (found := ground(key)) else None

        outdated = {k for k in (*cited, node.key, POWER_LEVELS_KEY) if cited.get(k, 0) != ground(k)}
        if cited.get(node.key) in self._rivals:
            self._rivals.add(number)
        if not outdated:
            return True
        # It may be an old event that is being replayed, or one that has lost a resolution.
        event = room.event(number)
        if event.depth <= self._tip.depth and (outdated != {node.key} or node.key in cited):
            return False
        if check_against_state(event, room.version, lookup) is not None:
            return False
        held = ground(node.key) if node.key in outdated else 0
        return not held or self._replaces(number, event, held)

    def _replaces(self, number: int, event: Event, held: int) -> bool:
        room, uncited = self._room, self._room.event(held)
        if (said := REPLACED.get(room.shard, room.room_id, number)) == held:
            return True
        if self._supersedes(number, event, uncited):
            if event.type == MEMBER or event.key == POWER_LEVELS_KEY:
                self._rivals.add(number)
            return True
        if self._assumed is None or said is not None or event.depth <= uncited.depth:
            return False
        self._assumed[number] = held
        return True

    def _supersedes(self, number: int, event: Event, uncited: Event) -> bool:
        """A membership or power levels would cite a value that it followed. Nothing else can."""
        room, state = self._room, self._tip.state
        ahead_ms = event.origin_server_ts - uncited.origin_server_ts
        if event.depth > uncited.depth and event.type != MEMBER and event.key != POWER_LEVELS_KEY:
            is_news = number > room.state_number(event.key, state) and event.depth > self._tip.depth
            may_be_skewed = is_news and event.type in _LABELS
            if ahead_ms > -CLOCK_ERROR_MS * may_be_skewed:
                return True
            if is_news and self._may_give_way(uncited, event) and self._voided:
                return True
        return self._wins(number)

    def _wins(self, number: int) -> bool:
        room, state, key = self._room, self._tip.state, self._room.graph.node(number).key
        both = room.resolvers.resolve({state, room.history.derive(state, {key: number})})
        return room.state_number(key, both) == number

    def _may_give_way(self, old: Event, new: Event) -> bool:
        """Whether the old value shuts nobody out, or had arrived before the new one's date."""
        record = self._room.events.find(old.event_id)
        if record and new.origin_server_ts > (record.received_s + 1) * 1000:
            return True
        return old.type not in _GUARDS or (
            old.type == JOIN_RULES and old.content.get("join_rule") == "public"
        )

    @cached_property
    def _voided(self) -> set[StateKey]:
        """The memberships that taking the extremity for a fork would undo."""
        room = self._room
        both = room.resolvers.resolve({self._tip.state, self._state})
        return {key for key in room.history.difference(self._state, both) if key[0] == MEMBER}
