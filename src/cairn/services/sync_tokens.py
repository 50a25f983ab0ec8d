"""Sync tokens: how far a device has read in each shard that holds something of its own.

Positions are data in a shard's log, so a token means the same on every front, and after any
failover, compaction or move. It names only the shards of its user's rooms. With each goes its
era (see `cluster.shard.eras`), by which a token from a future that was rolled back is noticed.
"""

import asyncio
import re
from binascii import a2b_base64, b2a_base64
from typing import Annotated, Any

import msgspec

from cairn.cluster.client import Cluster
from cairn.cluster.shard.eras import LOST_ERA
from cairn.protocol.errors import invalid_param
from cairn.rooms.views.news import Unlisted

PREFIX = "s1"
"""The format's version."""
MAX_TOKEN_CHARS = 32 << 10
MAX_NAMED_ROOMS = 64
"""In each of a token's lists of rooms."""
ACCOUNT_STREAM = "a"
WINDOW_STREAM = "w"
"""In sliding sync's `pos`: the number of the connection's stored window."""
BEGINNING = "b"
"""In sliding sync's `pos`: how far the user's memberships had come when the connection began."""
ISSUER = "f"
"""Kept among the streams, though it names the front that gave the token out."""
COUNTED_BY = "c"
"""And this is a hash of the push rules and ignored users behind the device's unread counts."""
UNBEGUN = "u"
"""The replies so far had only to-device messages, so the rooms are still to come as at first."""
LOST = "l"
"""It goes back to a token that knew no room: Synapse's, or one that a restore has reset."""

Position = Annotated[int, msgspec.Meta(ge=0, le=2**62)]

_SYNAPSE_TOKEN = re.compile(
    r"(?P<rooms>[sm][0-9~.]+)(?:_m?[0-9~.]+){5}_(?P<to_device>[0-9]{1,18})(?:_m?[0-9~.]+)+"
)
_TO_URL = bytes.maketrans(b"+/", b"-_")
_FROM_URL = bytes.maketrans(b"-_", b"+/")
_encode = msgspec.msgpack.Encoder().encode


class Token(msgspec.Struct, array_like=True, omit_defaults=True, gc=False):
    memberships: Position = 0
    """Changes to the user's memberships are known up to here, in the user's shard."""
    streams: dict[str, Position] = {}
    """The position of each stream that is not a room's, by its short name."""
    shards: dict[int, Position] = {}
    """Everything in the user's joined rooms is known up to here."""
    behind: dict[int, Position] = {}
    """Replaces `memberships` for the rooms of a shard that was down when they changed."""
    eras: dict[int, Position] = {}
    """For each shard, an era by whose end all of the token's positions in it had been reached."""
    owed: list[str] = []
    """Rooms that could not be read. Each is sent whole once it can be."""
    held: dict[str, tuple[Position, Position]] = {}
    """For rooms in which the last reply stopped early: where, and the last event put off."""
    unmarked: list[str] = []
    """Rooms whose last gap the device may not have believed. See `echoes`."""
    redactions: dict[int, Position] = {}
    """Replaces the shard's position for redactions, if one reply could not take all of them."""
    tags: dict[int, tuple[Position, Position]] = {}
    """By shard. See `cluster.shard.position_tags`."""
    unlisted: dict[str, Unlisted] = {}
    """By room: what no reply has had space for yet. This and the rest are for `sync.arrears`."""
    backlog: dict[int, str] = {}
    """By shard, if a list of rooms has overflowed: all from this ID on are yet to be `owed`."""
    former: dict[int, tuple[Position, Position]] = {}
    """By shard: a position, and its era, at which the device had the rooms that it is owed."""
    imported: str = ""
    """The same for all shards, from Synapse's token."""

    def position_in(self, room_id: str, shard: int) -> int:
        position = self.shards.get(shard, 0)
        return min(position, self.held[room_id][0]) if room_id in self.held else position

    def text(self) -> str:
        return PREFIX + to_text(self)

    def unheard_tags(self, cluster: Cluster) -> set[int]:
        """The shards whose tags this front cannot vouch for."""
        return {shard for shard, tag in self.tags.items() if tag not in cluster.tags[shard].recent}

    async def check_tag(self, cluster: Cluster, shard: int) -> bool:
        """Whether the tag is sound. If not, its era becomes one that no shard has had.

        Where its era ended says nothing, as the era may have gone on after the rollback.
        """
        heard = cluster.tags[shard]
        if parted := await heard.judge(self.tags[shard]):
            self.eras[shard] = _earlier(self.eras.get(shard, 0), parted)
            if shard in self.former:
                position, era = self.former[shard]
                self.former[shard] = position, _earlier(era, parted)
        if heard.recent:
            self.tags[shard] = heard.recent[-1]
        else:  # The shard has given out no position.
            del self.tags[shard]
        return not parted

    async def check_tags(self, cluster: Cluster) -> bool:
        checks = [self.check_tag(cluster, shard) for shard in self.unheard_tags(cluster)]
        return all(await asyncio.gather(*checks))

    def note_era(self, shard: int, era: int) -> None:
        """After taking a position from a shard whose history has the token's other positions."""
        if era > self.eras.get(shard, 0):
            self.eras[shard] = era

    def furthest_at_home(self, home: int) -> int:
        """The latest of its positions in the user's own shard."""
        streams = (self.streams.get(name, 0) for name in (ACCOUNT_STREAM, WINDOW_STREAM))
        return max(self.memberships, self.shards.get(home, 0), *streams)


def _earlier(era: int, parted: int) -> int:
    """A token may have failed one check already. Real eras are greater than any of those."""
    return min(era, parted) if era >= LOST_ERA else parted


_decoder = msgspec.msgpack.Decoder(Token)


def parse_token(text: str, shard_count: int) -> Token:
    """Synapse's token knows no room, but imported to-device messages have kept their positions."""
    if imported := _SYNAPSE_TOKEN.fullmatch(text):
        return Token(
            streams={ACCOUNT_STREAM: int(imported["to_device"])}, imported=imported["rooms"]
        )
    token: Token = from_text(text, PREFIX, _decoder)
    shards = (*token.shards, *token.behind, *token.redactions, *token.eras, *token.tags)
    if not all(0 <= shard < shard_count for shard in (*shards, *token.backlog)):
        raise invalid_param("This server did not issue that token")
    return token


async def checked_token(text: str, cluster: Cluster) -> Token:
    await (token := parse_token(text, cluster.shard_count)).check_tags(cluster)
    return token


async def checked_for_room(text: str | None, cluster: Cluster, room_id: str) -> str | None:
    """Any token as it is, but for a sync token whose tag shows that the room was rolled back."""
    if not text or not text.startswith(PREFIX):
        return text
    token, own = parse_token(text, cluster.shard_count), cluster.shard_of(room_id)
    token.tags = {shard: tag for shard, tag in token.tags.items() if shard == own}
    return text if await token.check_tags(cluster) else token.text()


def to_text(value: object) -> str:
    """MessagePack in base64 that needs no escaping in a URL or in JSON."""
    return b2a_base64(_encode(value), newline=False).translate(_TO_URL, b"=").decode()


def from_text(text: str, prefix: str, decoder: "msgspec.msgpack.Decoder[Any]") -> Any:
    try:
        if text.startswith(prefix) and len(text) <= MAX_TOKEN_CHARS:
            body = text[len(prefix) :].encode("ascii").translate(_FROM_URL)
            return decoder.decode(a2b_base64(body + b"=" * (-len(body) % 4), strict_mode=True))
    except (ValueError, RecursionError, msgspec.DecodeError):
        pass
    raise invalid_param("This server did not issue that token")
