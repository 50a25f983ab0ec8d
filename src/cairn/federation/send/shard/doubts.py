"""Events that a server has taken, but has not shown to be in its timeline.

Synapse may hold one only as another's parent, or have dropped it behind a proxy that hides our
questions. A push then puts it in the timeline. So each stays owed, and is pushed again whenever its
age has doubled. It holds up no other event, and cuts keep it as they do for an absent server.
"""

from sys import maxsize

from cairn.cluster.outbox import post
from cairn.cluster.shard.ages import aged_ms, ago_ms, stamp_ms
from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.shard import Shard
from cairn.federation.send.shard.absences import FIRST_REST_MS
from cairn.federation.send.shard.catch_up import PAGE_EVENTS
from cairn.federation.send.shard.refusals import set_aside
from cairn.rooms.membership.roll_calls import call_roll
from cairn.rooms.outbox.debts import DOUBTS, OWED_FOR_MS, RETURNS, Doubt, doubts_of
from cairn.rooms.outbox.outbound_rows import Pdu
from cairn.rooms.outbox.undelivered import entry_or_copy
from cairn.rooms.registry import open_room
from cairn.rooms.serving.viewer import Viewer


@operation("doubts.note")
def note_doubts(shard: Shard, room_id: str, server: str, numbers: list[int]) -> None:
    """These have just been pushed."""
    room, now_ms = open_room(shard, room_id), aged_ms(shard)
    for number in numbers:
        if room and number and entry_or_copy(room, number):
            doubt = DOUBTS.get(shard, room_id, number, server)
            doubt = doubt or Doubt(stamp_ms(shard))
            doubt.due_ms = now_ms + max(now_ms - doubt.since_ms, FIRST_REST_MS)
            DOUBTS.put(shard, room_id, number, server, value=doubt)
    if room and room.is_joined:
        call_roll(room)  # A server that has no member of ours refuses most questions.
    post(shard, set_aside, server, [room_id], [])


@operation("doubts.end")
def end_doubts(shard: Shard, room_id: str, server: str, numbers: list[int]) -> None:
    for number in numbers:
        DOUBTS.delete(shard, room_id, number, server)


@operation("doubts.due")
def due_doubts(shard: Shard, room_id: str, server: str, after: int) -> list[Pdu]:
    """The next page of those to push again. It forgets any that is too old, or has no body."""
    room, pdus = open_room(shard, room_id), list[Pdu]()
    for number, doubt in doubts_of(shard, room_id, server, after):
        if room is None or doubt.since_ms < ago_ms(shard, OWED_FOR_MS):
            DOUBTS.delete(shard, room_id, number, server)
        elif doubt.due_ms <= aged_ms(shard):
            if (entry := entry_or_copy(room, number)) is None:
                DOUBTS.delete(shard, room_id, number, server)
                continue
            if RETURNS.get(shard, room_id, server) is None:  # So that it is served the copies.
                RETURNS.put(shard, room_id, server, value=(maxsize, stamp_ms(shard)))
            event = Viewer(room, server).show(entry)
            pdus.append(Pdu(event, room.version.identifier, number=number))
            if len(pdus) == PAGE_EVENTS:
                break
    return pdus
