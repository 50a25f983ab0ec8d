"""Checking that the states which an event's record names follow from its parents'.

Merges are resolved again by `protocol.resolution`, and not by the room's own resolvers. A state
that may rightly be another, such as a peer's word across a gap, is counted and never called wrong.
"""

from collections.abc import Collection, Iterable, Iterator
from dataclasses import dataclass
from functools import cached_property

from cairn.cluster.shard.tables import parts_of
from cairn.protocol.names import StateKey
from cairn.protocol.resolution import EventSource, resolve
from cairn.protocol.versions import Resolution
from cairn.rooms.gaps import corrections
from cairn.rooms.model import StateVersion
from cairn.rooms.past.amended_states import RESTORED
from cairn.rooms.room import Room
from cairn.rooms.store.imported_places import last_imported
from cairn.rooms.store.record import AUTH, DISPLACED, KEPT, KIND, MARK, PLACED, Record
from cairn.rooms.store.schema import DISPUTED, NUMBER_BYTES
from cairn.rooms.unverified.blank_copies import is_blank
from cairn.rooms.write import links, provisional

FIRST_STEPS, STEPS_PER_EVENT = 2_000_000, 50
"""What merges may cost, as each can take a walk of the whole state. The rest are only counted."""


class _TooCostly(Exception):
    pass


@dataclass(slots=True)
class StateTally:
    """It lasts through all the pieces of one check of a room."""

    unconfirmed: int = 0
    steps_left: int = FIRST_STEPS


class StateCheck:
    """The caller holds the room's compaction lock. Every method pauses."""

    def __init__(self, room: Room, tally: StateTally) -> None:
        self._room, self._tally = room, tally

    def event(self, number: int) -> Iterator[str]:
        self._tally.steps_left += STEPS_PER_EVENT
        room, record = self._room, self._room.events.kept_record(number)
        if not record.flags & PLACED or record.flags & KIND == MARK:
            return
        if not self.changes_only_its_key(record):
            yield f"The state after {room.event_id(number)} does not follow from that before it"
        try:
            if self._follows(record):
                return
            if not self._may_differ(record):
                with room.writing():  # A correction may have come and gone meanwhile.
                    record = room.events.kept_record(number)
                    is_wrong = not (self._may_differ(record) or self._follows(record))
                if is_wrong:
                    yield f"The state at {room.event_id(number)} does not follow from its parents'"
                    return
        except _TooCostly:
            pass
        self._tally.unconfirmed += 1

    def extremities(self) -> Iterator[str]:
        room, wrong = self._room, []
        with room.writing():
            for tip in () if self._is_being_corrected() else room.head.tips:
                record = room.events.record(tip.number)
                if record and not self._is_imported(record):
                    keys = room.history.difference(record.after, tip.state).keys()
                    wrong += [tip.event_id] if keys and keys - self._restored_keys() else []
        yield from (f"The extremity {each} has another state than its record" for each in wrong)

    def changes_only_its_key(self, record: Record) -> bool:
        if record.after == record.before:
            return True
        gone, came = self._room.history.turnover(record.before, record.after)
        if not came:
            return not gone
        if came != [record.number] or not record.flags & KEPT:
            return False
        if record.after <= self._room.current:  # The trunk's changes have their own check.
            return len(gone) <= 1
        return len({self._room.graph.node(each).key for each in gone + came}) == 1

    def _follows(self, record: Record) -> bool:
        room = self._room
        if (parents := links.exact_parents(room, record)) is None:
            return False
        states = {each.after for each in parents if each and each.flags & PLACED}
        if not all(each and each.flags & PLACED for each in parents):
            return False
        if states == {record.before}:
            return True
        base = min(states, default=0)
        changes = self._merged(base, states - {base}) if len(states) > 1 else {}
        return self._changes(base, record.before) == changes

    def _may_differ(self, record: Record) -> bool:
        room, parents = self._room, links.exact_parents(self._room, record)
        if parents is None or self._is_being_corrected():
            return True
        known = [each for each in parents if each and each.flags & PLACED]
        if len(known) < len(parents) or any(map(self._is_imported, (record, *known))):
            return True
        if provisional.given_for(room, record.number) is not None:
            return True
        if DISPUTED.get(room.shard, room.events.key(record.number)) is not None:
            return True
        # A word that a late parent nearly bears out is left to stand.
        if any(each.number > record.number or each.flags & DISPLACED for each in known):
            return True
        states = {each.after for each in known}
        base, restored = min(states, default=0), self._restored_keys()
        if len(states) < 2:
            return self._changes(base, record.before).keys() <= restored
        contested = {key for state in states for key in self._changes(base, state)}
        lost = {
            key
            for key in self._changes(base, record.before).keys() - contested - restored
            if room.state_number(key, base)
        }
        return not lost and (bool(restored) or self._has_redacted_auth)

    def _is_being_corrected(self) -> bool:
        head = self._room.head
        is_closing = head.closing or head.is_restating or head.importing or head.has_old_verdicts
        return bool(is_closing or corrections.next_slot(self._room))

    def _is_imported(self, record: Record) -> bool:
        """Synapse's states are taken as they are."""
        cursor = self._room.events.cursor(record) or b""
        return 0 < int.from_bytes(cursor[:NUMBER_BYTES]) <= self._last_imported

    @cached_property
    def _last_imported(self) -> int:
        return last_imported(self._room.shard, self._room.prefix, self._room.head.cut)

    def _restored_keys(self) -> set[StateKey]:
        """Stored states may lack these. See `past.amended_states`."""
        room = self._room
        rows = RESTORED.under(room.shard, room.room_id) if room.head.restorations else ()
        return {room.graph.node(parts_of(key, int)[0]).key for key, _ in rows}

    @cached_property
    def _has_redacted_auth(self) -> bool:
        """If so, a merge may have been resolved by content that is gone."""
        room = self._room
        for number, _ in room.graph.keys(0):
            room.shard.pause()
            is_auth = room.events.kept_record(number).flags & KIND == AUTH
            if is_auth and is_blank(room.event(number), room.version):
                return True
        return False

    def _changes(self, old: StateVersion, new: StateVersion) -> dict[StateKey, int]:
        difference = self._room.history.difference(old, new, self._step)
        return {key: number for key, (_, number) in difference.items()}

    def _merged(self, base: StateVersion, others: set[StateVersion]) -> dict[StateKey, int]:
        """Where the resolution of all these states differs from `base`."""
        room, changes = self._room, [{}, *(self._changes(base, each) for each in others)]
        at_base = {key: room.state_number(key, base) for each in changes for key in each}
        forks = [{each.get(key, old) for key, old in at_base.items()} - {0} for each in changes]
        numbers: dict[str, int] = {}

        def name(number: int) -> str:
            numbers[event_id := room.event_id(number)] = number
            return event_id

        def unconflicted(key: StateKey) -> str | None:
            return name(number) if (number := room.state_number(key, base)) else None

        conflicted = {
            key: [name(n) for n in {each.get(key, old) for each in changes} if n]
            for key, old in at_base.items()
        }
        source = EventSource(room.version, room.events.original_by_id, lambda _: False, self._step)
        extra = map(name, self._auth_difference(base, at_base, forks))
        resolved = resolve(source, conflicted, unconflicted, list(extra))
        found = {key: numbers[each] if each else 0 for key, each in resolved.items()}
        return {key: new for key, new in found.items() if new != room.state_number(key, base)}

    def _auth_difference(
        self, base: StateVersion, contested: Collection[StateKey], forks: list[set[int]]
    ) -> set[int]:
        """Beyond the conflicted events, which `forks` has. For 2.1, with their subgraph."""
        room, conflicted = self._room, set[int]().union(*forks)
        if room.version.resolution is Resolution.V1:
            return set()
        chains = [self._chain(fork) for fork in forks]
        reached = set[int]().union(*chains)
        if found := reached - set.intersection(*chains) - conflicted:
            common = (number for key, number in room.state_items(base) if key not in contested)
            found -= self._chain(common, min(found))
        if room.version.resolution is Resolution.V2_1:
            between = set(conflicted)
            for number in sorted(reached):
                self._step()
                if not between.isdisjoint(room.graph.node(number).auth):
                    between.add(number)
            found |= between
        return found

    def _chain(self, numbers: Iterable[int], floor: int = 0) -> set[int]:
        """These and all that they cite, as far back as `floor`."""
        seen = set[int]()
        for first in numbers:
            pending = [first]
            while pending:
                self._step()
                if (number := pending.pop()) >= floor and number not in seen:
                    seen.add(number)
                    pending += self._room.graph.node(number).auth
        return seen

    def _step(self) -> None:
        if self._tally.steps_left <= 0:
            raise _TooCostly
        self._tally.steps_left -= 1
        self._room.shard.pause()
