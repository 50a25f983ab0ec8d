"""The pieces from which a front works out a whole state and its auth chain.

None of them depends on the current state, or changes once it is full. So they are read without the
room's lock, and askers at different events need mostly the same ones.
"""

from array import array
from collections.abc import Sequence
from itertools import islice

import msgspec
import orjson

from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.shard import Shard
from cairn.rooms.model import StateVersion
from cairn.rooms.past.past_states import PastState
from cairn.rooms.registry import require_room
from cairn.rooms.room import Room
from cairn.rooms.store.record import Record
from cairn.runtime.cache import Cache
from cairn.runtime.memory import MIB, MemoryClass

PAGE_VERSIONS = 1024
PAGE_NODES = 1024
IN_STATE, IN_CHAIN = 1, 2

_PAGES = MemoryClass("pages of state for fronts", 24 * MIB)


class Turnover(msgspec.Struct, array_like=True, frozen=True, gc=False):
    """Between two states, as packed event numbers."""

    removed: bytes
    added: bytes


class WholeState(msgspec.Struct, array_like=True, frozen=True):
    """A stored state, and what has to be changed in it. See `cairn.rooms.past.past_states`."""

    version: StateVersion
    amendment: Turnover | None = None


class GraphPage(msgspec.Struct, array_like=True, gc=False):
    """Some state events by rising number, packed as arrays."""

    numbers: bytes
    counts: bytes
    """How many events each cites."""
    cited: bytes

    def event_numbers(self) -> Sequence[int]:
        return _unpack(self.numbers)


# Every front asks for the same pages.
_turnovers: Cache[tuple[int, int], Turnover] = Cache(_PAGES)
_graph_pages: Cache[tuple[int, int], GraphPage] = Cache(_PAGES)
_id_pages: Cache[tuple[int, int, int], bytes] = Cache(_PAGES)


def whole_state_before(room: Room, record: Record) -> WholeState:
    changes = PastState.at_event(room, record.before, record.number).amendments(room).values()
    removed, added = [old for old, _ in changes if old], [new for _, new in changes]
    return WholeState(record.before, Turnover(_pack(removed), _pack(added)) if added else None)


@operation("federation.read_last_turnover")
def read_last_turnover(shard: Shard, room_id: str, state: StateVersion) -> tuple[int, Turnover]:
    """How many whole pages of the trunk lead to a state, and the way from there to it."""
    history = require_room(shard, room_id).history
    pages = history.ancestry(state)[0] // PAGE_VERSIONS
    with shard.in_background():
        return pages, Turnover(*map(_pack, history.turnover(pages * PAGE_VERSIONS, state)))


@operation("federation.read_turnover")
def read_turnover(shard: Shard, room_id: str, page: int) -> Turnover:
    history = require_room(shard, room_id).history
    if (found := _turnovers.get(key := (history.owner, page))) is None:
        span = page * PAGE_VERSIONS, (page + 1) * PAGE_VERSIONS
        with shard.in_background():
            found = _turnovers[key] = Turnover(*map(_pack, history.turnover(*span)))
    return found


@operation("federation.read_graph")
def read_graph(shard: Shard, room_id: str, after: int) -> GraphPage:
    room = require_room(shard, room_id)
    if page := _graph_pages.get(key := (room.history.owner, after)):
        return page
    numbers, counts, cited = list[int](), bytearray(), list[int]()
    with shard.in_background():
        for number, node in islice(room.graph.nodes(after), PAGE_NODES):
            numbers.append(number)
            counts.append(len(node.auth))
            cited.extend(node.auth)
            shard.pause()
    page = GraphPage(_pack(numbers), bytes(counts), _pack(cited))
    if len(numbers) == PAGE_NODES:
        _graph_pages[key] = page
    return page


@operation("federation.read_ids")
def read_ids(shard: Shard, room_id: str, numbers: list[int]) -> bytes:
    """Of a page of the graph, as a JSON array."""
    room = require_room(shard, room_id)
    key = room.history.owner, numbers[0], numbers[-1]
    if (ids := _id_pages.get(key)) is None:
        with shard.in_background():
            ids = _id_pages[key] = orjson.dumps(_ids_from_bodies(room, numbers))
    return ids


@operation("federation.read_state_ids")
def read_state_ids(shard: Shard, room_id: str, numbers: list[int]) -> bytes:
    """Like `read_ids` for some of a page. Those that are still current need no unpacking."""
    room, ids = require_room(shard, room_id), dict.fromkeys(numbers, "")
    with shard.in_background():
        for number, key in room.graph.keys(numbers[0] - 1):
            if number > numbers[-1]:
                break
            if number in ids and (newest := room.history.newest_name(key))[0] == number:
                ids[number] = newest[1]
            shard.pause()
        replaced = [number for number in numbers if not ids[number]]
        ids.update(zip(replaced, _ids_from_bodies(room, replaced), strict=True))
    return orjson.dumps([*ids.values()])


def _ids_from_bodies(room: Room, numbers: list[int]) -> list[str]:
    return [event_id for batch in room.events.read_many(numbers) for _, event_id, _ in batch]


class Marks:
    """A byte for each event number, which says whether it is in a state and in its auth chain."""

    def __init__(self) -> None:
        self._marks = bytearray()

    @property
    def highest(self) -> int:
        return max(self._marks.rfind(IN_STATE), 0)

    def apply(self, turnover: Turnover) -> None:
        """Call this for each stretch in turn, from the empty state."""
        marks, added = self._marks, _unpack(turnover.added)
        marks += bytes(max(0, max(added, default=0) + 1 - len(marks)))
        for number in _unpack(turnover.removed):
            marks[number] = 0
        for number in added:
            marks[number] = IN_STATE

    def sweep(self, page: GraphPage) -> bytes:
        """The marks of a page's events. Go from the last page to the first, since an event cites
        only lower numbers."""
        marks, numbers, cited = self._marks, page.event_numbers(), _unpack(page.cited)
        marks += bytes(max(0, max(numbers, default=0) + 1 - len(marks)))
        end = len(cited)
        for number, count in zip(reversed(numbers), reversed(page.counts), strict=True):
            if marks[number]:
                for each in cited[end - count : end]:
                    marks[each] |= IN_CHAIN
            end -= count
        return bytes(map(marks.__getitem__, numbers))


def having(marks: bytes, flag: int) -> bytes:
    """Selectors for `itertools.compress`."""
    return marks.translate(_SELECTORS[flag])


def _pack(numbers: list[int]) -> bytes:
    code = "I" if max(numbers, default=0) < 1 << 32 else "Q"
    return code.encode() + array(code, numbers).tobytes()


def _unpack(packed: bytes) -> Sequence[int]:
    return array(chr(packed[0]), packed[1:])


_SELECTORS = {flag: bytes(each & flag for each in range(256)) for flag in (IN_STATE, IN_CHAIN)}
