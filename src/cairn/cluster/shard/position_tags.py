"""Noticing that a whole server has been rolled back together with its memory.

Its shards then go on in the same era (see `eras`), and give their positions to other things. So
each commit that takes positions also draws a random tag, and a token carries its shards' latest.

Tags are kept as far back as the budget allows, and a token with an older one is not believed. Part
of a tag is a salt, drawn once for a block of positions and kept for good. If that matches, the
token's history is this shard's up to the start of the block.

A front can outlive the rollback. So on each new connection to a shard, it names the last tag that
it heard. A shard that lacks the tag refuses its calls. After a mere failover, nothing is in doubt.
"""

import secrets

from msgspec import Raw, msgpack

from cairn.cluster.shard import packed_tags
from cairn.cluster.shard.budget_classes import WORKING
from cairn.cluster.shard.eras import BLOCK_POSITIONS, LOST_ERA, parted_after
from cairn.cluster.shard.level import level_of
from cairn.cluster.shard.operations import job, operation
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Keep, Retention, Table
from cairn.net.rpc.connection import NOTHING, Connection, pack
from cairn.runtime.errors import Unavailable

NEW_TAG, LAST_TAG, ROLLED_BACK = "tag", "last_tag", "rolled_back"
BUDGET_BYTES_PER_POSITION = 32 << 10
"""A tag takes about a five-hundredth of this."""
MOST_POSITIONS = 1 << 16
FORGOTTEN_AT_ONCE = 256
FROM_LEVEL = 8
"""Before it there are no salts, and a tag that is forgotten counts as sound."""
SOUND = 0
_FRESH_BITS = 32 - packed_tags.SALT_BITS

Tag = tuple[int, int]
"""A commit's last position, and its random number."""

decode_tag = msgpack.Decoder(tuple[int, Tag]).decode
"""A notice has the shard's index first."""

TAGS = Table(
    531,
    "position tags",
    Retention(Keep.EXPIRES, "Those of the last 65,536 positions, or fewer.", (WORKING,)),
)


class RolledBack(Unavailable):
    """The caller has heard a tag that the shard lacks."""


class PositionTags:
    """Made as the shard opens, so that its first commit has a tag."""

    def __init__(self, shard: Shard) -> None:
        self._shard = shard
        self._tagged = 0
        self._block, self._salt = -1, 0
        self._notice = NOTHING
        """Of the latest tag that is committed."""
        self._told = f"{NEW_TAG} {shard.index}"
        """Where a connection's notes have the last notice that it was sent."""
        shard.before_batch = self._draw

    def tell(self, caller: Connection) -> None:
        """Call this ahead of whatever gives the caller a position. The two share a frame."""
        if (notice := self._notice) is not NOTHING and caller.notes.get(self._told) is not notice:
            caller.notes[self._told] = notice
            caller.preface(NEW_TAG, notice)

    def _draw(self) -> None:
        shard = self._shard
        if shard.position != self._tagged:
            key = shard.position.to_bytes(8)
            # Only the first commit after an opening can find its position tagged.
            drawn = (not self._tagged and TAGS.get(shard, key)) or self._new_tag()
            TAGS.put(shard, key, drawn)
            self._tagged = shard.position
            notice = pack((shard.index, (shard.position, int.from_bytes(drawn))))
            shard.batch.callbacks.insert(0, lambda: setattr(self, "_notice", notice))

    def _new_tag(self) -> bytes:
        shard = self._shard
        if (block := shard.position // BLOCK_POSITIONS) != self._block:
            if level_of(shard) < FROM_LEVEL:
                return secrets.token_bytes(4)
            self._block, self._salt = block, packed_tags.draw_salt(shard, block)
        return (self._salt << _FRESH_BITS | secrets.randbits(_FRESH_BITS)).to_bytes(4)


def note_last_tag(caller: Connection, number: int, body: Raw) -> None:
    """The tag is kept until its shard confirms it."""
    index, tag = decode_tag(body)
    caller.notes.setdefault(LAST_TAG, {})[index] = tag


def check_last_tag(shard: Shard, caller: Connection) -> None:
    """Call this ahead of each operation, whose arguments may hold positions."""
    if (named := caller.notes.get(LAST_TAG)) and (tag := named.get(shard.index)):
        if (lacks := _lacks(shard, tag)) or (lacks is None and level_of(shard) >= FROM_LEVEL):
            raise RolledBack(f"Shard {shard.index} was rolled back")
        del named[shard.index]


def _lacks(shard: Shard, tag: Tag) -> bool | None:
    """None for a tag that is older than all those kept."""
    key = tag[0].to_bytes(8)
    if (kept := TAGS.get(shard, key)) is not None:
        return int.from_bytes(kept) != tag[1]
    if tag[0] > shard.position or TAGS.scan(shard, b"", key, 1):
        return True
    return packed_tags.contradicts(shard, *tag)


def lacks_last_tag_of(later: Shard, earlier: Shard) -> bool:
    """For two stored copies of a shard."""
    rows = TAGS.scan(earlier, b"", None, 1, reverse=True)
    return any(_lacks(later, (int.from_bytes(key), int.from_bytes(drawn))) for key, drawn in rows)


@operation("cluster.are_tags_lost")
def are_tags_lost(shard: Shard, index: int, tags: list[Tag]) -> list[bool]:
    """Before `FROM_LEVEL`."""
    return [bool(_lacks(shard, tag)) for tag in tags]


@operation("cluster.judge_tags")
def judge_tags(shard: Shard, index: int, tags: list[Tag]) -> list[int]:
    """For each, `SOUND` or the era that says how much of its history is this shard's."""
    return [_judge(shard, tag) for tag in tags]


def _judge(shard: Shard, tag: Tag) -> int:
    if (lacks := _lacks(shard, tag)) is not None:
        return LOST_ERA if lacks else SOUND
    salt = packed_tags.salt_of(shard, block := tag[0] // BLOCK_POSITIONS)
    return parted_after(block) if salt and salt == tag[1] >> _FRESH_BITS else LOST_ERA


@job(30.0, follows_writes=True)
def forget_old_tags(shard: Shard) -> None:
    host = shard.host
    afforded = host.budget_bytes // host.shard_count // BUDGET_BYTES_PER_POSITION
    kept = min(afforded, MOST_POSITIONS)
    start, end = b"", max(shard.position - kept, 0).to_bytes(8)
    while rows := TAGS.scan(shard, start, end, FORGOTTEN_AT_ONCE):
        for start, drawn in rows:
            TAGS.delete(shard, start)
            packed_tags.pack_tag(shard, int.from_bytes(start), int.from_bytes(drawn))
        shard.pause()
    packed_tags.forget_before(shard, shard.position - afforded * packed_tags.DENSITY)
