"""The operations that, like every command, bind a request to finish though its client hangs up.

Each is a write that more writes of the same request may follow. Bookkeeping ahead of the write that
was asked for, such as charging an allowance, must not be here: that write could then run late.
"""

from cairn.accounts.backups import add_room_keys
from cairn.accounts.cross_signing import sign_own_key, sign_user
from cairn.accounts.media.cache import evict_media
from cairn.federation.inbound.receiving import hold_unverified, receive_events, set_aside
from cairn.rooms.client.receipts import add_receipt
from cairn.rooms.client.typists import set_typing
from cairn.services.accounts.to_device import deliver_each, queue_messages
from cairn.services.keys.device_lists import note_remote_change

for _write in (
    add_receipt,
    add_room_keys,
    deliver_each,
    evict_media,
    hold_unverified,
    note_remote_change,
    queue_messages,
    receive_events,
    set_aside,
    sign_own_key,
    sign_user,
):
    _write.binds_request = True

# These replace a value as a command does, but are too frequent to store a reply for each.
add_receipt.is_ordered = set_typing.is_ordered = True
