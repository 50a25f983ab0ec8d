"""Invites that show the name of an account which a restore lost. See `cairn.accounts.lost_names`.

We countersign an invite only for an account that exists. So our signature, by a key from before
the restore, proves that the name had an owner, and no other server can make such a proof.
"""

from collections.abc import Iterable

from cairn.accounts.lost_names import note_acted
from cairn.cluster.front import Front
from cairn.federation.lost_keys import LostKeys
from cairn.federation.signer import Signer
from cairn.protocol.events import Event
from cairn.protocol.hashes import reference_bytes
from cairn.protocol.identifiers import is_user_id
from cairn.protocol.signing import signatures_by, verify_signature
from cairn.protocol.versions import RoomVersion

UNDATED = 0
"""An invite's date is its sender's word."""


async def note_lost_invitees(front: Front, events: Iterable[Event], version: RoomVersion) -> None:
    """Call before the events are stored, so that a stranger is locked out before they show."""
    keys = front.service(Signer).all_keys()
    last_restore = max((n for n, own in enumerate(keys) if own.follows_restore), default=0)
    earlier = {key.key_id: key.public_key for own in keys[:last_restore] for key in own.names}
    later = {key.key_id for own in keys[last_restore:] for key in own.names}

    def public_key(key_id: str) -> bytes:
        if key_id in earlier or key_id in later:
            return earlier.get(key_id, b"")
        lost = front.service(LostKeys).find(key_id).get(key_id)
        return lost.key if lost else b""

    for event in events if earlier else ():
        invitee = event.state_key
        if event.membership != "invite" or front.is_local(event.sender):
            continue  # Our own members can invite any name.
        if is_user_id(invitee) and front.is_local(invitee):
            reference = reference_bytes(pdu := event.pdu(), version)
            signed = signatures_by(pdu, front.server_name).items()
            if any(verify_signature(public_key(name), reference, text) for name, text in signed):
                await front.cluster.call(note_acted, invitee, UNDATED)
