"""What relates to an event through others, listed once for all the pages that show it.

A reaction to a thread's first reply may be its newest event, so no page can be known without
asking each reply for its children. A long list is therefore remembered. New events are added to
it, and any other change has it listed again. See journal/reading-long-threads.md.
"""

from bisect import bisect_left
from collections import deque
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from operator import itemgetter
from weakref import WeakKeyDictionary, WeakValueDictionary

from cairn.protocol.errors import MatrixError
from cairn.rooms.model import END, START, Cursor
from cairn.rooms.relations import Child, on_children_change
from cairn.rooms.room import Room
from cairn.runtime.cache import Cache
from cairn.runtime.memory import MIB, MemoryClass

RECURSION_DEPTH = 3
MAX_DESCENDANTS = 20_000
WORTH_KEEPING = 100
"""Rows. Each new relation in a room is shown to all its lists, so they had better be few."""
_ROW_BYTES = 700
"""With its event's ID and a place in `unread`, but without the text of its `Child`."""

Row = tuple[Cursor, int, Child]
Children = Callable[[Room, str, Cursor, Cursor, bool], Iterator[Row]]
_cursor = itemgetter(0)


@dataclass(eq=False)
class _Tree:
    cut: tuple[int, Cursor]
    depths: dict[str, int]
    """The events whose children belong. Each is entered before they are read, so none is missed."""
    unread: deque[tuple[str, Cursor, Cursor]]
    """Stretches of a parent's children."""
    rows: list[Row] = field(default_factory=list)
    """In timeline order. Replaced and never changed, as readers pause."""
    behind_cut: dict[str, set[int]] = field(default_factory=dict)
    """By parent. Which of these stay depends on more than the index, so each read checks them."""
    size: int = 0
    is_stale: bool = False


_kept: Cache[_Tree, None] = Cache(MemoryClass("long threads", 32 * MIB))
_trees: WeakKeyDictionary[Room, WeakValueDictionary[str, _Tree]] = WeakKeyDictionary()
"""Those that are kept or being read, by root."""


def descendants(
    room: Room, root_id: str, low: Cursor, high: Cursor, backwards: bool, children: Children
) -> Iterator[Row]:
    """In timeline order, for any viewer. `children` gives one level. Pauses."""
    with room.shard.lock((_Tree, room.prefix, root_id)):
        trees = _trees.setdefault(room, WeakValueDictionary())
        if (tree := trees.get(root_id)) is None or not _is_current(room, tree, children):
            if tree is not None:
                _kept.pop(tree)
            unread = deque([(root_id, START, END)])
            tree = trees[root_id] = _Tree((room.head.cut, room.cut), {root_id: 0}, unread)
        try:
            _read_on(room, tree, children)
        except BaseException:
            _forget(tree)
            raise
        if len(rows := tree.rows) >= WORTH_KEEPING and not tree.is_stale:
            _kept.put(tree, None, tree.size)
    places = range(bisect_left(rows, low, key=_cursor), bisect_left(rows, high, key=_cursor))
    return map(rows.__getitem__, reversed(places) if backwards else places)


def _is_current(room: Room, tree: _Tree, children: Children) -> bool:
    for parent, numbers in tree.behind_cut.items():
        if numbers != {number for _, number, _ in children(room, parent, START, room.cut, True)}:
            return False
        room.shard.pause()
    return not tree.is_stale and tree.cut == (room.head.cut, room.cut)


def _read_on(room: Room, tree: _Tree, children: Children) -> None:
    """Take in the unread stretches, and all that is below them. What comes meanwhile waits."""
    stretches, tree.unread = tree.unread, deque()
    found: dict[int, Row] = {}
    while stretches:
        parent, low, high = stretches.popleft()
        depth = tree.depths[parent] + 1
        for row in children(room, parent, low, high, True):
            cursor, number, child = row
            # An event that came during a walk may have been seen by it, and noted as well.
            if number in found or _has(tree.rows, row):
                continue
            if len(tree.rows) + len(found) == MAX_DESCENDANTS:
                raise MatrixError(400, "M_TOO_LARGE", "Too many relations to list recursively")
            found[number] = row
            tree.size += _ROW_BYTES + len(child.rel_type) + len(child.type) + len(child.sender)
            if cursor < room.cut:
                tree.behind_cut.setdefault(parent, set()).add(number)
            if depth < RECURSION_DEPTH and (entry := room.entry(number)):
                tree.depths.setdefault(event_id := entry.event.event_id, depth)
                stretches.append((event_id, START, END))
            room.shard.pause()
        room.shard.pause()
    if found:
        tree.rows = sorted([*tree.rows, *found.values()], key=_cursor)


def _has(rows: list[Row], row: Row) -> bool:
    place = bisect_left(rows, row[0], key=_cursor)
    return place < len(rows) and rows[place][1] == row[1]


def _forget(tree: _Tree) -> None:
    tree.is_stale = True
    _kept.pop(tree)


@on_children_change
def _note_change(room: Room, parent_id: str, added: Cursor | None) -> None:
    for tree in list(_trees[room].values()) if room in _trees else ():
        if parent_id not in tree.depths:
            continue
        if added is None or len(tree.unread) > WORTH_KEEPING + len(tree.depths):
            _forget(tree)
        else:
            tree.unread.append((parent_id, added, added + b"\0"))
