"""What a room shows to local users who are invited or knocking, kept in step with redactions.

The copy is on the user's shard. After a redaction it is made again from the current state.
"""

from itertools import chain

from cairn.accounts.memberships import PENDING, revise_preview
from cairn.accounts.previews import preview_of
from cairn.cluster.outbox import post
from cairn.cluster.shard.budget_classes import WORKING
from cairn.cluster.shard.operations import job, operation
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Keep, Records, Retention, parts_of
from cairn.protocol import names
from cairn.protocol.client_format import stripped_event
from cairn.protocol.events import Event
from cairn.rooms.model import Entry
from cairn.rooms.registry import open_room, require_room
from cairn.rooms.room import Room

STRIPPED_TYPES = (
    names.CREATE,
    names.JOIN_RULES,
    "m.room.name",
    "m.room.avatar",
    "m.room.topic",
    "m.room.canonical_alias",
    "m.room.encryption",
)
EVERYONE = ""

STALE = Records(138, "previews to revise", int, Retention(Keep.QUEUE, "For moments.", (WORKING,)))
"""By room, and `EVERYONE` or the user whose member event was redacted: the redaction's number."""


def preview_for(room: Room, member: Event) -> bytes:
    keys = [(kind, "") for kind in STRIPPED_TYPES]
    if member.sender != member.state_key:
        keys.append((names.MEMBER, member.sender))
    events = [*filter(None, map(room.state_event, keys)), member]
    return preview_of([stripped_event(event) for event in events])


def note_redaction(room: Room, target: Entry, redaction: Entry) -> None:
    """There may be too many previews for one step. The redaction's reply waits for them all."""
    event, shard = target.event, room.shard
    if event.state_key is None or event.type not in (names.MEMBER, *STRIPPED_TYPES):
        return
    if any(any(room.members(kind, shard.server_name)) for kind in PENDING):
        subject = event.state_key if event.type == names.MEMBER else EVERYONE
        STALE.put(shard, room.room_id, subject, value=redaction.number)
        shard.call.effects.append(shard.run(lambda: revise_stale_previews(shard)))


@job(600.0, queue=STALE.table)
def revise_stale_previews(shard: Shard) -> None:
    """As a job, it takes up what an earlier owner left unfinished."""
    with shard.lock(STALE):
        shard.await_effects()  # An earlier run may have taken this redaction's row.
        for key, redaction in STALE.under(shard):
            room_id, subject = parts_of(key, str, str)
            room = require_room(shard, room_id)
            pending = (room.members(kind, shard.server_name) for kind in PENDING)
            for user_id, number in chain.from_iterable(pending):
                if subject in (EVERYONE, user_id) or subject == room.event(number).sender:
                    send_preview(shard, room_id, user_id)
                shard.pause()
            if STALE.get(shard, room_id, subject) == redaction:
                STALE.delete(shard, room_id, subject)


@operation("rooms.client.previews.send_preview", is_postable=True)
def send_preview(shard: Shard, room_id: str, user_id: str) -> None:
    room = open_room(shard, room_id)
    member = room.state_event((names.MEMBER, user_id)) if room else None
    if room and member and member.membership in PENDING:
        post(shard, revise_preview, user_id, room_id, member.event_id, preview_for(room, member))
