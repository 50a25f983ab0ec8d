"""Noticing that a server of one node has been rolled back together with its memory.

Its shards then go on in the same era (see `eras`), and give their positions to other things. So
each commit that takes positions also draws a random tag, and a token carries its shards' latest.
A cluster draws none, as its other nodes keep the writes.
"""

import secrets
from weakref import WeakKeyDictionary

from cairn.cluster.shard.budget_classes import WORKING
from cairn.cluster.shard.eras import Eras
from cairn.cluster.shard.operations import job, operation
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Keep, Retention, Table
from cairn.net.rpc.connection import Connection, pack

NEW_TAG = "tag"
BUDGET_BYTES_PER_POSITION = 32 << 10
"""A tag takes about a five-hundredth of this."""
MOST_POSITIONS = 1 << 16

Tag = tuple[int, int]
"""A commit's last position, and its random number."""

TAGS = Table(
    531,
    "position tags",
    Retention(Keep.EXPIRES, "Those of the last 65,536 positions, or fewer.", (WORKING,)),
)


class PositionTags:
    """Made as the shard opens, so that its first commit has a tag."""

    def __init__(self, shard: Shard) -> None:
        self._shard = shard
        self._tagged = 0
        self._latest: Tag | None = None
        """Of those that are committed."""
        self._told: WeakKeyDictionary[Connection, Tag] = WeakKeyDictionary()
        self.begin_if_alone()

    def begin_if_alone(self) -> None:
        if self._shard.host.storage_nodes == 1:
            self._shard.before_cut = self._draw

    def tell(self, caller: Connection) -> None:
        """Call this ahead of whatever gives the caller a position."""
        if (latest := self._latest) and self._told.get(caller) is not latest:
            self._told[caller] = latest
            caller.notify(NEW_TAG, pack((self._shard.index, latest)))

    def _draw(self) -> None:
        shard = self._shard
        if shard.position != self._tagged:
            self._tagged, key = shard.position, shard.position.to_bytes(8)
            # Only the first commit after an opening can find its position tagged.
            drawn = (not self._latest and TAGS.get(shard, key)) or secrets.token_bytes(4)
            TAGS.put(shard, key, drawn)
            tag = shard.position, int.from_bytes(drawn)
            shard.batch.callbacks.insert(0, lambda: setattr(self, "_latest", tag))


@operation("cluster.is_tag_lost")
def is_tag_lost(shard: Shard, index: int, era: int, position: int, tag: Tag) -> bool:
    """Whether the tag shows a rollback that the era does not. One that is too old shows nothing."""
    oldest, key = TAGS.scan(shard, b"", None, 1), tag[0].to_bytes(8)
    if not (oldest and oldest[0][0] <= key and shard.local(Eras).has(era, position)):
        return False
    return (kept := TAGS.get(shard, key)) is None or int.from_bytes(kept) != tag[1]


@job(30.0, follows_writes=True)
def forget_old_tags(shard: Shard) -> None:
    shard.local(PositionTags).begin_if_alone()  # A cluster can shrink to one node.
    host = shard.host
    kept = min(host.budget_bytes // host.shard_count // BUDGET_BYTES_PER_POSITION, MOST_POSITIONS)
    for key, _ in TAGS.under(shard, page_rows=1):
        if int.from_bytes(key) >= shard.position - kept:
            return
        TAGS.delete(shard, key)
        shard.pause()
