"""Tables whose older rows live in the vault."""

from collections.abc import Callable, Hashable, Iterator
from contextlib import contextmanager
from functools import partial

from cairn.cluster.sealed.blocks import COLUMNS, Codec, Decode
from cairn.cluster.sealed.packing import RowTest
from cairn.cluster.sealed.reading import Reading, Window
from cairn.cluster.sealed.rewriting import merge, seal
from cairn.cluster.sealed.tree import Shape, Tree
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import PAGE_ROWS, Retention, Table
from cairn.storage.engine import Row

SEALED_TABLES: list["SealedTable"] = []


class SealedTable(Table):
    """A `Table` for what grows with history. A read may suspend, and is current when it returns.

    `is_filtered`: looking for an absent key should cost no I/O.
    `group_bytes`: keys start with a group this wide, such as a room, and grow within it. The
    index then knows each group's keys in each block, and a read of recent rows skips old runs.
    `is_expiring`: the oldest rows are dropped first.
    `dead_rows`: gives a test, which must pickle, for rows to leave out whenever rows are rewritten.
    Reads still find such a row until then. If a row is dead, its earlier values must be too.
    """

    def __init__(
        self,
        number: int,
        name: str,
        retention: Retention,
        codec: Codec = COLUMNS,
        is_filtered: bool = False,
        group_bytes: int = 0,
        is_expiring: bool = False,
        dead_rows: Callable[[Shard], RowTest | None] | None = None,
    ) -> None:
        super().__init__(number, name, retention)
        self.is_filtered = is_filtered
        shape = Shape(self.prefix, codec, is_filtered, group_bytes, is_expiring, dead_rows)
        self._open_tree = partial(Tree, shape=shape)
        SEALED_TABLES.append(self)

    def tree(self, shard: Shard) -> Tree:
        return shard.local(self._open_tree)

    def get(self, shard: Shard, key: bytes) -> bytes | None:
        if (hot := shard.store.get(self.prefix + key)) is not None:
            return hot[1:] if hot else None
        tree = shard.local(self._open_tree)
        return Reading(tree).get(key) if tree.manifest.runs else None

    def put(self, shard: Shard, key: bytes, value: bytes) -> None:
        shard.local(self._open_tree).put(key, value)

    def wake_on_first_row(self, shard: Shard, chore: Hashable) -> bool:
        """Never, as its `put` is on the path of every event and wakes nothing."""
        return False

    def delete(self, shard: Shard, key: bytes) -> None:
        self.tree(shard).delete(key)

    def scan(
        self, shard: Shard, start: bytes, end: bytes | None, limit: int, reverse: bool = False
    ) -> list[Row]:
        if limit <= 0 or (end is not None and start >= end):
            return []
        return Reading(self.tree(shard)).scan(start, end, limit, reverse)

    def window(self, shard: Shard, start: bytes, end: bytes) -> Window:
        """A short range, for a long read downwards: it fetches ahead, and leaves nothing cached.

        Deleted rows may be there, as None.
        """
        return Reading(self.tree(shard)).window(start, end)

    def leading(
        self, shard: Shard, start: bytes, end: bytes, most_hot: int, abridge: Decode | None = None
    ) -> tuple[Window, bytes]:
        """As much of a range as one block of each run holds, and the key before which that ends.

        Deleted rows may be there, as None. `abridge` may stand in for the codec's `decode`.
        """
        return Reading(self.tree(shard), abridge).leading(start, end, most_hot)

    @contextmanager
    def reading_ahead(self, shard: Shard) -> Iterator[None]:
        """For an operation that gets many rows in rising order: later blocks are fetched early."""
        tree, call = self.tree(shard), shard.call
        tree.long_reads.append(call)
        try:
            yield
        finally:
            tree.long_reads = [each for each in tree.long_reads if each is not call]

    def overwrite(self, shard: Shard, key: bytes, value: bytes) -> None:
        """Like `put`, and the bytes of earlier values leave the vault in about a day."""
        tree = self.tree(shard)
        tree.hide_sealed_rows(key, key + b"\0")
        tree.put(key, value)

    def drop(self, shard: Shard, start: bytes, end: bytes) -> None:
        """Delete every row with `start <= key < end`, at a cost that follows only the hot ones.

        It pauses if many of them are hot, and a crash may then leave some of those.
        """
        if start >= end:
            return
        tree = self.tree(shard)
        whole = start, end
        while True:
            # Again after each pause, in which some of the rows may have been sealed.
            tree.hide_sealed_rows(*whole)
            tree.reclaim_at = 0.0
            page = tree.hot_page(start, end, PAGE_ROWS, False)
            for key, _ in page:
                tree.remove_hot_row(key)
            if len(page) < PAGE_ROWS:
                return
            start = page[-1][0] + b"\0"
            shard.pause()

    def sweep(self, shard: Shard) -> None:
        """Rewrite the whole table now, without its dead rows. It pauses, and may take long."""
        tree = self.tree(shard)
        seal(tree)
        with shard.lock((tree, "merging")):
            if tree.manifest.runs:
                merge(tree, tree.manifest.runs)
