"""Before format 4, previews were unbounded, nobody paid for them, and redactions missed them."""

from cairn.accounts import memberships
from cairn.accounts.memberships import MEMBERSHIPS, PREVIEW_BYTES
from cairn.cluster.budget.payers import Payer
from cairn.cluster.outbox import post
from cairn.cluster.shard.budget_classes import INVITES
from cairn.cluster.shard.migrating import Progress, migration
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import parts_of
from cairn.protocol.identifiers import server_of
from cairn.rooms.views.previews import send_preview

_FINISHED = ""
"""The key of the row by which formats 4 and 5 marked this step as finished."""


@migration(5)
def adopt_old_previews(shard: Shard, progress: Progress) -> None:
    if PREVIEW_BYTES.get(shard, _FINISHED) is not None:
        PREVIEW_BYTES.delete(shard, _FINISHED)
        return
    for key, _ in MEMBERSHIPS.table.under(shard, page_rows=1):
        user_id, room_id = parts_of(key, str, str)
        old = MEMBERSHIPS.get(shard, user_id, room_id)
        if old is not None and old.shown and not old.is_counted:
            is_remote = not old.room_position and server_of(old.sender) != shard.server_name
            payer = Payer(INVITES.name, server_of(old.sender)) if is_remote else None
            memberships.adopt(shard, user_id, room_id, old, payer)
            if old.room_position:
                post(shard, send_preview, room_id, user_id)
        shard.pause()
