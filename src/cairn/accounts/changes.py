"""The part of a device's `/sync` that lives on its user's shard."""

import msgspec

from cairn.accounts.account_data import Entry, entries_since
from cairn.accounts.device_lists import own_changes_since
from cairn.accounts.one_time_keys import stock_of
from cairn.accounts.to_device import MAX_DRAINED_BYTES, read_messages
from cairn.cluster.shard.eras import era_of
from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.shard import Shard

PAGE_MESSAGES = 100


class Changes(msgspec.Struct, array_like=True):
    position: int
    """Pass this as the next `since`. It is behind the shard's if more messages are waiting."""
    account_data: list[Entry]
    to_device: list[bytes]
    """Whole events, as JSON."""
    one_time_key_counts: dict[str, int]
    unused_fallback_key_types: list[str]
    devices_changed: list[str]
    """For `device_lists.changed`: this user, and those whom this user has just signed."""
    era: int

    def is_full(self) -> bool:
        """Whether more to-device messages may wait, though no limit was given."""
        return sum(map(len, self.to_device)) > MAX_DRAINED_BYTES


@operation("accounts.account_changes")
def account_changes(
    shard: Shard,
    user_id: str,
    device_id: str,
    since: int,
    message_limit: int | None = PAGE_MESSAGES,
    messages_since: int | None = None,
) -> Changes:
    """What changed after `since`, which is 0 for everything.

    To-device messages up to `messages_since`, by default `since`, are acknowledged and deleted.
    A `message_limit` of 0 leaves them alone. None is for a reply with room events, which must
    not overtake any of them.
    """
    events: list[bytes] = []
    stopped_at = None
    if message_limit != 0:
        after = since if messages_since is None else messages_since
        events, stopped_at = read_messages(shard, user_id, device_id, after, message_limit)
    stock = stock_of(shard, user_id, device_id)
    return Changes(
        shard.position if stopped_at is None else stopped_at,
        list(entries_since(shard, user_id, since)),
        events,
        stock.reported_counts(),
        stock.unused_fallbacks(),
        own_device_changes(shard, user_id, since),
        era_of(shard),
    )


@operation("accounts.own_device_changes")
def own_device_changes(shard: Shard, user_id: str, since: int) -> list[str]:
    return own_changes_since(shard, user_id, since) if since else []
