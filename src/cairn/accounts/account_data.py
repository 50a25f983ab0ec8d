"""Account data: what a user's clients keep on the server, for the account or for one room."""

from collections.abc import Iterator

from cairn.accounts.ignoring import reveal_invites
from cairn.accounts.imported_limits import limit_for
from cairn.accounts.pool import Kind
from cairn.accounts.quotas import USED, Quota
from cairn.accounts.stream import announce
from cairn.accounts.users import refuse_if_deactivated
from cairn.cluster.shard.operations import command, operation
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.subjects import Subject
from cairn.cluster.shard.tables import Keep, Records, Retention
from cairn.protocol.canonical import JsonObject, decode_object, encode_canonical
from cairn.protocol.errors import too_large

GLOBAL = ""
"""The room ID of data that belongs to no room."""
TAGS = "m.tag"
SECRET_TYPES = ("m.secret_storage.", "m.cross_signing.", "m.megolm_backup.")
"""How the types of secret storage begin."""
MAX_CONTENT_BYTES = 512 << 10
MAX_IMPORTED_BYTES = 3 << 20
"""For an entry that was larger than that when it moved in. It must fit in one step."""
ROW_OVERHEAD_BYTES = 32

Entry = tuple[str, str, bytes]
"""Room ID, type and JSON content."""

_RETENTION = Retention(Keep.FLOOR, "The latest of each type, up to 16 MiB a user.")
POSITIONS = Records(93, "account data index", int, _RETENTION)
ENTRIES = Records(94, "account data", tuple[str, str, bytes], _RETENTION)
"""By user and position, so that a sync reads only what changed."""
QUOTA = Quota.in_pool(Kind("account data", POSITIONS.table, ENTRIES.table), 16 << 20, share=0.01)


@operation("accounts.read_account_data")
def read_account_data(shard: Shard, user_id: str, room_id: str, kind: str) -> bytes | None:
    position = POSITIONS.get(shard, user_id, room_id, kind)
    entry = None if position is None else ENTRIES.get(shard, user_id, position)
    return None if entry is None else entry[2]


@command("accounts.write_account_data", subject=Subject("account data", ("room_id", "kind")))
def write_account_data(shard: Shard, user_id: str, room_id: str, kind: str, content: bytes) -> None:
    refuse_if_deactivated(shard, user_id)
    if len(content) > MAX_CONTENT_BYTES:
        held = len(read_account_data(shard, user_id, room_id, kind) or b"")
        most = limit_for(shard, user_id, f"account data {room_id} {kind}", MAX_CONTENT_BYTES, held)
        if len(content) > (most := min(most, MAX_IMPORTED_BYTES)):
            raise too_large(f"Account data may be at most {most} bytes")
    store_account_data(shard, user_id, (room_id, kind, content))


def store_account_data(shard: Shard, user_id: str, entry: Entry, is_owed: bool = False) -> None:
    """One that `is_owed` was confirmed earlier, so no quota refuses it."""
    room_id, kind, _ = entry
    replaced = POSITIONS.get(shard, user_id, room_id, kind)
    old = None if replaced is None else ENTRIES.get(shard, user_id, replaced)
    growth = _size_of(entry) - (_size_of(old) if old else 0)
    if is_owed:
        USED.put(shard, user_id, QUOTA.name, value=max(0, QUOTA.used(shard, user_id) + growth))
    else:
        QUOTA.charge(shard, user_id, growth)
    if replaced is not None:
        ENTRIES.delete(shard, user_id, replaced)
    position = announce(shard, user_id)
    POSITIONS.put(shard, user_id, room_id, kind, value=position)
    ENTRIES.put(shard, user_id, position, value=entry)
    if old and room_id == GLOBAL:
        reveal_invites(shard, user_id, kind, old[2], entry[2])


def remove_account_data(shard: Shard, user_id: str, entry: Entry) -> None:
    """For an import. No sync can tell of a removal."""
    if (position := POSITIONS.get(shard, user_id, *entry[:2])) is not None:
        QUOTA.charge(shard, user_id, -_size_of(entry))
        POSITIONS.delete(shard, user_id, *entry[:2])
        ENTRIES.delete(shard, user_id, position)


@command("accounts.write_tag")
def write_tag(shard: Shard, user_id: str, room_id: str, tag: str, content: bytes | None) -> None:
    """Set one of a room's tags, or with no content remove it."""
    tags = tags_in(read_account_data(shard, user_id, room_id, TAGS))
    if content is None:
        tags.pop(tag, None)
    else:
        tags[tag] = decode_object(content)
    write_account_data(shard, user_id, room_id, TAGS, encode_canonical({"tags": tags}))


def tags_in(content: bytes | None) -> JsonObject:
    tags = decode_object(content or b"{}").get("tags")
    return tags if isinstance(tags, dict) else {}


@operation("accounts.room_account_data")
def room_account_data(shard: Shard, user_id: str, room_ids: list[str]) -> list[Entry]:
    """All of a user's data for these rooms."""
    positions = [at for room in room_ids for _, at in POSITIONS.under(shard, user_id, room)]
    return [entry for at in positions if (entry := ENTRIES.get(shard, user_id, at))]


def entries_since(shard: Shard, user_id: str, since: int) -> Iterator[Entry]:
    return (entry for _, entry in ENTRIES.under(shard, user_id, start=(since + 1,)))


def _size_of(entry: Entry) -> int:
    room_id, kind, content = entry
    return 2 * (len(room_id) + len(kind) + ROW_OVERHEAD_BYTES) + len(content)
