"""The pieces from which a front works out a whole state and its auth chain.

None of them depends on the current state, or changes once it is full. So they are read without the
room's lock, and askers at different events need mostly the same ones.
"""

from array import array
from itertools import islice

import msgspec

from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.shard import Shard
from cairn.rooms.model import StateVersion
from cairn.rooms.registry import require_room

PAGE_VERSIONS = 1024
PAGE_NODES = 1024
IN_STATE, IN_CHAIN = 1, 2


class Turnover(msgspec.Struct, array_like=True, gc=False):
    """Between two states, as event numbers."""

    removed: list[int]
    added: list[int]


class GraphPage(msgspec.Struct, array_like=True, gc=False):
    """Some state events by rising number, packed as arrays."""

    numbers: bytes
    counts: bytes
    """How many events each cites."""
    cited: bytes

    def event_numbers(self) -> "array[int]":
        return array("Q", self.numbers)


@operation
def read_last_turnover(shard: Shard, room_id: str, state: StateVersion) -> tuple[int, Turnover]:
    """How many whole pages of the trunk lead to a state, and the way from there to it."""
    history = require_room(shard, room_id).history
    pages = history.ancestry(state)[0] // PAGE_VERSIONS
    with shard.in_background():
        return pages, Turnover(*history.turnover(pages * PAGE_VERSIONS, state))


@operation
def read_turnover(shard: Shard, room_id: str, page: int) -> Turnover:
    history = require_room(shard, room_id).history
    with shard.in_background():
        return Turnover(*history.turnover(page * PAGE_VERSIONS, (page + 1) * PAGE_VERSIONS))


@operation
def read_graph(shard: Shard, room_id: str, after: int) -> GraphPage:
    numbers, counts, cited = array("Q"), bytearray(), array("Q")
    with shard.in_background():
        for number, node in islice(require_room(shard, room_id).graph.nodes(after), PAGE_NODES):
            numbers.append(number)
            counts.append(len(node.auth))
            cited.extend(node.auth)
            shard.pause()
    return GraphPage(numbers.tobytes(), bytes(counts), cited.tobytes())


class Marks:
    """A byte for each event number, which says whether it is in a state and in its auth chain."""

    def __init__(self) -> None:
        self._marks = bytearray()

    @property
    def highest(self) -> int:
        return max(self._marks.rfind(IN_STATE), 0)

    def apply(self, turnover: Turnover) -> None:
        """Call this for each stretch in turn, from the empty state."""
        marks = self._marks
        marks += bytes(max(0, max(turnover.added, default=0) + 1 - len(marks)))
        for number in turnover.removed:
            marks[number] = 0
        for number in turnover.added:
            marks[number] = IN_STATE

    def sweep(self, page: GraphPage) -> bytes:
        """The marks of a page's events. Go from the last page to the first, since an event cites
        only lower numbers."""
        marks, numbers, cited = self._marks, page.event_numbers(), array("Q", page.cited)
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


_SELECTORS = {flag: bytes(each & flag for each in range(256)) for flag in (IN_STATE, IN_CHAIN)}
