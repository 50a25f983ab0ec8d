"""Copying which to-device messages have just arrived, as their servers may send them again.

Synapse does not note whom a message was for. One that may come again is still waiting in an inbox.
"""

from collections import defaultdict
from contextlib import suppress

import msgspec

from cairn.federation.transactions import MAX_EDUS
from cairn.importing.shard.accounts import copy_deliveries
from cairn.importing.synapse.copier import Copier
from cairn.services.accounts.to_device import delivery_name

LAST_MOMENTS_MS = 600_000
"""Before the stop. Synapse may not have answered a transaction that it began to handle in them."""
LAST_MESSAGES = 10_000
"""Such a transaction's to-device messages are looked for among so many."""

_RECEIVED = f"""SELECT origin, (array_agg(message_id ORDER BY received_ts DESC))[:{MAX_EDUS}]
FROM device_federation_inbox
WHERE received_ts > (SELECT max(received_ts) FROM device_federation_inbox) - {LAST_MOMENTS_MS}
GROUP BY 1"""
_WAITING = f"""SELECT stream_id, user_id FROM device_inbox
ORDER BY stream_id DESC LIMIT {LAST_MESSAGES}"""
_MESSAGES = "SELECT stream_id, message_json FROM device_inbox WHERE stream_id = ANY(%(at)s::int8[])"


class _Message(msgspec.Struct, gc=False):
    sender: str


_decode_message = msgspec.json.Decoder(_Message).decode


class DeliveryCopy:
    """Each pass after the first reads and writes only the new messages."""

    def __init__(self, copier: Copier) -> None:
        self._copier = copier
        self._copied: dict[str, tuple[set[str], set[str]]] = {}
        """By server: message IDs, and the users for whom they are all copied."""
        self._origins: dict[int, str] = {}
        """By position. The messages at one position came in one request."""

    async def copy(self) -> None:
        received = {origin: set(ids) for origin, ids in await self._copier.database.rows(_RECEIVED)}
        recipients = await self._read_recipients() if received else {}
        now = {origin: (received[origin], recipients.get(origin, set())) for origin in received}
        by_user = defaultdict[str, list[tuple[str, set[str]]]](list)
        for origin, (message_ids, user_ids) in now.items():
            old_ids, old_users = self._copied.get(origin, (set(), set()))
            newer_ids = message_ids - old_ids
            for user_id in user_ids if newer_ids else user_ids - old_users:
                by_user[user_id].append(
                    (origin, newer_ids if user_id in old_users else message_ids)
                )

        async def write(copier: Copier, user_id: str) -> None:
            for origin, message_ids in by_user[user_id]:
                names = [delivery_name(origin, each, user_id) for each in message_ids]
                await copier.writer.write(copy_deliveries, user_id, origin, names)

        await self._copier.copy_each(by_user, write)
        self._copied = now

    async def _read_recipients(self) -> dict[str, set[str]]:
        """By the sender's server."""
        database, recipients = self._copier.database, defaultdict[str, set[str]](set)
        waiting = await database.rows(_WAITING)
        origins = self._origins = {at: self._origins.get(at, "") for at, _ in waiting}
        unread = [at for at in origins if not origins[at]]
        async for rows in database.pages(_MESSAGES, at=unread):
            for at, text in rows:
                with suppress(msgspec.DecodeError, RecursionError):  # It is not copied either.
                    origins[at] = _decode_message(text).sender.partition(":")[2]
        for at, user_id in waiting:
            recipients[origins[at]].add(user_id)
        return recipients
