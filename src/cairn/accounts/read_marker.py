"""A member's read marker in a room. It is account data that only Cairn writes."""

from cairn.accounts.account_data import read_account_data, write_account_data
from cairn.cluster.shard.operations import command
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.subjects import Subject

FULLY_READ = "m.fully_read"


@command("accounts.move_read_marker", subject=Subject("account data", ("room_id", "kind")))
def move_read_marker(
    shard: Shard, user_id: str, room_id: str, kind: str, old: bytes | None, new: bytes
) -> bool:
    """False, with nothing changed, if the marker is no longer `old`."""
    if read_account_data(shard, user_id, room_id, kind) != old:
        return False
    write_account_data(shard, user_id, room_id, kind, new)
    return True
