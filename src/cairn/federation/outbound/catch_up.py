"""Writing off what a server has not taken, and sending what it is owed when it returns."""

import asyncio
from collections.abc import Awaitable, Callable, Iterator
from itertools import islice

from msgspec import Struct

from cairn.cluster.front import Front
from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.shard import Shard
from cairn.federation.outbound.absences import caught_up, owed_to, write_off
from cairn.federation.outbound.refusals import set_aside
from cairn.federation.outbound.transmitter import Transmitter
from cairn.federation.signer import Signer
from cairn.federation.transactions import MAX_EDUS, MAX_PDUS, how_many_fit
from cairn.protocol.building import MAX_CITED_PARENTS
from cairn.protocol.versions import ROOM_VERSIONS
from cairn.rooms.model import Found
from cairn.rooms.registry import open_room
from cairn.rooms.remote import undelivered
from cairn.rooms.remote.debts import essentials_for, owe, pay, settle
from cairn.rooms.remote.outbound_rows import DurableEdu, Pdu, SentRow
from cairn.rooms.remote.reading import Viewer
from cairn.rooms.remote.servers import readable_up_to
from cairn.rooms.room import Room

TIP_PIN_S = 3600

SendingQueued = tuple[list[DurableEdu], Callable[[], None]]
"""The EDUs that are queued now, and what takes them off the queue once they are sent."""


class Missed(Struct, array_like=True):
    pdus: list[Pdu]
    more_after: int = 0
    """If there is more, the number to go on from."""
    is_whole: bool = False
    """It passes over none of our events. After the cut, only redactions and removals are listed."""


@operation
def missed_events(shard: Shard, room_id: str, server: str, after: int) -> Missed:
    """What the server has missed and could not pull, and then the newest extremities.

    Those descend from all that we owe, and the server pulls the rest.
    """
    if (room := open_room(shard, room_id)) is None:
        return Missed([])
    viewer, version, pdus = Viewer(room, server), room.version.identifier, []
    cut = room.head.cut
    essentials = dict(islice(_readable_essentials(room, server, after), MAX_PDUS))
    copies = {
        entry.number: entry
        for entry in islice(undelivered.owed_to(shard, room_id, server, after), MAX_PDUS)
        if entry.number <= readable_up_to(room, server)
    }
    numbers = sorted({*essentials, *copies})[:MAX_PDUS]
    for number in numbers:
        if entry := room.entry(number) or copies.get(number):
            pdus.append(Pdu(entry.event if essentials.get(number) else viewer.show(entry), version))
    if len(numbers) == MAX_PDUS:
        return Missed(pdus, numbers[-1], is_whole=numbers[-1] <= cut)
    listed = [pdu.event.event_id for pdu in pdus]
    tips = room.extremities[-MAX_CITED_PARENTS:] if server in room.joined_servers else []
    found = (room.lookup(tip) for tip in tips if tip not in listed)
    pdus += [Pdu(viewer.show(each.entry), version) for each in found if isinstance(each, Found)]
    with room.writing():
        room.pin([*listed, *tips], TIP_PIN_S)
    return Missed(pdus)


def _readable_essentials(room: Room, server: str, after: int) -> Iterator[tuple[int, bool]]:
    """Each with whether it removes one of the server's users."""
    for number, essential in essentials_for(room.shard, room.room_id, server, after):
        if essential.server or number <= readable_up_to(room, server):
            yield number, bool(essential.server)


async def write_off_rows(
    front: Front, server: str, pdus: list[Pdu], edus: list[DurableEdu]
) -> None:
    rooms: dict[str, Pdu | None] = dict.fromkeys(await _note_debts(front, server, pdus))
    rooms |= {pdu.event.room_id: pdu for pdu in pdus if pdu.also == server and not pdu.number}
    await front.cluster.call(write_off, server, rooms, edus)


async def set_aside_rows(front: Front, server: str, rows: list[SentRow]) -> None:
    rooms = await _note_debts(front, server, [row for row in rows if isinstance(row, Pdu)])
    edus = [row for row in rows if isinstance(row, DurableEdu)]
    await front.cluster.call(set_aside, server, rooms, edus)


async def _note_debts(front: Front, server: str, pdus: list[Pdu]) -> list[str]:
    """Gives their rooms."""
    cluster = front.cluster
    first_missed = {pdu.event.room_id: pdu.number for pdu in reversed(pdus)}
    await asyncio.gather(
        *[
            cluster.call(owe, index, server, {each: first_missed[each] for each in room_ids})
            for index, room_ids in cluster.by_shard(first_missed).items()
        ]
    )
    return list(first_missed)


async def catch_up(
    front: Front, transmitter: Transmitter, sending_queued: Callable[[], Awaitable[SendingQueued]]
) -> bool:
    """Send the next part of what the server is owed. False if it does not take that.

    Tips may be newer than EDUs that are still queued, and need their keys. So those go first too.
    """
    cluster, server = front.cluster, transmitter.server
    owed = await cluster.call(owed_to, server)
    if not (owed.rooms or owed.edus):
        return True
    edus = [edu for _, edu in owed.edus]
    pdus = [removal for removal in owed.rooms.values() if removal]
    unread, unsettled = dict.fromkeys(owed.rooms, 0), set[str]()
    paid = set(owed.rooms)
    while unread or edus:
        calls = [cluster.call(missed_events, room, server, after) for room, after in unread.items()]
        pages = dict(zip(unread, await asyncio.gather(*calls), strict=True))
        pdus += [pdu for page in pages.values() for pdu in page.pdus]
        queued, forget = await sending_queued() if pdus else ([], lambda: None)
        if not await _send(front, transmitter, edus + queued, pdus, unsettled):
            return False
        forget()
        unread = {room_id: page.more_after for room_id, page in pages.items() if page.more_after}
        paid &= {room_id for room_id, page in pages.items() if page.is_whole} - unsettled
        await asyncio.gather(*[cluster.call(pay, room, server, unread[room]) for room in paid])
        edus, pdus = [], []
    settled = owed.rooms.keys() - unsettled
    await asyncio.gather(*[cluster.call(settle, room_id, server) for room_id in settled])
    await cluster.call(caught_up, server, list(owed.rooms), [number for number, _ in owed.edus])
    return True


async def _send(
    front: Front,
    transmitter: Transmitter,
    edus: list[DurableEdu],
    events: list[Pdu],
    unsettled: set[str],
) -> bool:
    """Adds to `unsettled` the rooms of events that are refused, whose debts must stay."""
    signer = front.service(Signer)
    while edus or events:
        texts = [edu.json for edu in edus]
        edu_count = how_many_fit(texts, MAX_EDUS)
        # Room keys go before the messages that they decrypt.
        most = MAX_PDUS if edu_count == len(edus) else 0
        pdu_count = how_many_fit([pdu.event.json for pdu in events[:most]], most)
        pdus = [signer.pdu(pdu.event, ROOM_VERSIONS[pdu.version]) for pdu in events[:pdu_count]]
        if not await transmitter.deliver(texts[:edu_count], pdus, patience_s=0):
            return False
        if refused := transmitter.refused:
            sent = zip(events, pdus, strict=False)
            rooms = [row.event.room_id for row, text in sent if text in refused]
            unsettled.update(rooms)
            left = [edu for edu in edus[:edu_count] if edu.json in refused]
            await front.cluster.call(set_aside, transmitter.server, rooms, left)
        edus, events = edus[edu_count:], events[pdu_count:]
    return True
