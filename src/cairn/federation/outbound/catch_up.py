"""Writing off what a server has not taken, and sending what it is owed when it returns."""

import asyncio
import logging
from collections import Counter
from collections.abc import Awaitable, Callable, Iterator
from itertools import chain, islice, takewhile

from msgspec import Struct, field

from cairn.cluster.front import Front
from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.shard import Shard
from cairn.federation.outbound.absences import caught_up, owed_to, write_off
from cairn.federation.outbound.read_back import ReadBack
from cairn.federation.outbound.refusals import set_aside
from cairn.federation.outbound.transmitter import Transmitter
from cairn.federation.signer import Signer
from cairn.federation.transactions import MAX_PDUS, how_many_edus_fit, how_many_fit, starts_alone
from cairn.protocol.building import MAX_CITED_PARENTS
from cairn.protocol.versions import ROOM_VERSIONS
from cairn.rooms.model import Entry, Found
from cairn.rooms.registry import open_room
from cairn.rooms.remote import undelivered
from cairn.rooms.remote.debts import end_replay, essentials_for, owe, pay, replay_start, settle
from cairn.rooms.remote.outbound_rows import DurableEdu, Pdu, SentRow
from cairn.rooms.remote.reading import Viewer
from cairn.rooms.remote.servers import readable_up_to
from cairn.rooms.room import Room
from cairn.runtime.clock import monotonic_s

logger = logging.getLogger(__name__)

TIP_PIN_S = 3600
LONGEST_REPLAY_S = 600.0
"""New events wait behind a replay, and a server that is slower than our members never ends one."""
MAX_SCANNED = 5000
"""For one page. Most of a room's events may be other servers'."""

SendingQueued = tuple[list[DurableEdu], Callable[[], None]]
"""The EDUs that are queued now, and what takes them off the queue once they are sent."""


class Missed(Struct, array_like=True):
    pdus: list[Pdu]
    more_after: int = 0
    """If there is more, the number to go on from."""
    is_whole: bool = False
    """It passes over none of our events, as it would after the cut if there is no replay."""


class ReplayTime(Struct):
    """What is left of it in this absence. Only what the server takes is counted."""

    left_s: float
    stalls: Counter[str] = field(default_factory=Counter)
    """By room, the pages in a row that it did not show. If each catch-up counted afresh, one that
    new events keep cutting short would never get past them."""


@operation("federation.missed_events")
def missed_events(shard: Shard, room_id: str, server: str, after: int) -> Missed:
    """What the server has missed of ours, and then the newest extremities.

    Those descend from all that we owe, and the server pulls the rest.
    """
    if (room := open_room(shard, room_id)) is None:
        return Missed([])
    viewer, version, pdus = Viewer(room, server), room.version.identifier, []
    start, cut = replay_start(shard, room_id, server), -1
    while cut != room.head.cut:  # What a cut takes while this pauses is then among the copies.
        cut = room.head.cut
        entries, read_to = _own_events(room, server, after, start)
    essentials = dict(islice(_readable_essentials(room, server, after), MAX_PDUS))
    numbers = sorted(n for n in {*essentials, *entries} if n <= (read_to or n))[:MAX_PDUS]
    for number in numbers:
        if entry := room.entry(number) or entries.get(number):
            pdus.append(Pdu(entry.event if essentials.get(number) else viewer.show(entry), version))
    if more_after := numbers[-1] if len(numbers) == MAX_PDUS else read_to:
        return Missed(pdus, more_after, is_whole=bool(start) or more_after <= cut)
    listed = [pdu.event.event_id for pdu in pdus]
    tips = room.extremities[-MAX_CITED_PARENTS:] if server in room.joined_servers else []
    found = (room.lookup(tip) for tip in tips if tip not in listed)
    pdus += [Pdu(viewer.show(each.entry), version) for each in found if isinstance(each, Found)]
    with room.writing():
        room.pin([*listed, *tips], TIP_PIN_S)
    return Missed(pdus)


def _own_events(room: Room, server: str, after: int, start: int) -> tuple[dict[int, Entry], int]:
    """A page of copies and then of the replay. Also the last number read, if that is not all."""
    cut, readable, read_to = room.head.cut, readable_up_to(room, server), 0
    owed = undelivered.owed_to(room.shard, room.room_id, server, after)
    if start:
        first, last = max(start, after + 1, cut + 1), int(min(readable, room.last_number))
        read_to = first + MAX_SCANNED if first + MAX_SCANNED < last else 0
        copies = takewhile(lambda entry: entry.number <= cut, owed)
        owed = chain(copies, undelivered.uncut(room, first, read_to or last))
    page = islice(owed, MAX_PDUS)
    return {entry.number: entry for entry in page if entry.number <= readable}, read_to


def _readable_essentials(room: Room, server: str, after: int) -> Iterator[tuple[int, bool]]:
    """Each with whether it removes one of the server's users."""
    for number, essential in essentials_for(room.shard, room.room_id, server, after):
        if essential.server or number <= readable_up_to(room, server):
            yield number, bool(essential.server)


async def write_off_rows(
    front: Front, server: str, pdus: list[Pdu], edus: list[DurableEdu]
) -> None:
    rooms: dict[str, Pdu | None] = dict.fromkeys(await _note_debts(front, server, pdus, False))
    rooms |= {pdu.event.room_id: pdu for pdu in pdus if pdu.also == server and not pdu.number}
    await front.cluster.call(write_off, server, rooms, edus)


async def set_aside_rows(front: Front, server: str, rows: list[SentRow]) -> None:
    rooms = await _note_debts(front, server, [row for row in rows if isinstance(row, Pdu)], True)
    edus = [row for row in rows if isinstance(row, DurableEdu)]
    await front.cluster.call(set_aside, server, rooms, edus)


async def _note_debts(front: Front, server: str, pdus: list[Pdu], was_sent: bool) -> list[str]:
    """Gives their rooms."""
    cluster = front.cluster
    first_missed = {pdu.event.room_id: pdu.number for pdu in reversed(pdus)}
    await asyncio.gather(
        *[
            cluster.call(
                owe, index, server, {each: first_missed[each] for each in room_ids}, was_sent
            )
            for index, room_ids in cluster.by_shard(first_missed).items()
        ]
    )
    return list(first_missed)


async def catch_up(
    front: Front,
    transmitter: Transmitter,
    sending_queued: Callable[[], Awaitable[SendingQueued]],
    replay: ReplayTime,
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
    paid, read_back = set(owed.rooms), ReadBack(front, transmitter, replay.stalls)
    while unread or edus:
        began_s = monotonic_s()
        if replay.left_s <= 0:
            await _give_up_replays(front, server, list(unread))
        calls = [cluster.call(missed_events, room, server, after) for room, after in unread.items()]
        pages = dict(zip(unread, await asyncio.gather(*calls), strict=True))
        pdus += [pdu for page in pages.values() for pdu in page.pdus]
        queued, forget = await sending_queued() if pdus else ([], lambda: None)
        if not await _send(front, transmitter, edus + queued, pdus, unsettled):
            return False
        forget()
        if long := [room for room, page in pages.items() if page.more_after or unread[room]]:
            await asyncio.gather(*[read_back.wait_for(room, pages[room].pdus) for room in long])
            if transmitter.is_abandoned:
                replay.left_s -= monotonic_s() - began_s
                return False
        unread = {room_id: page.more_after for room_id, page in pages.items() if page.more_after}
        paid &= {room_id for room_id, page in pages.items() if page.is_whole}
        paid -= unsettled | read_back.unconfirmed
        await asyncio.gather(
            *[cluster.call(pay, room, server, unread[room], room in paid) for room in unread]
        )
        replay.left_s -= monotonic_s() - began_s if unread else 0
        edus, pdus = [], []
    if not await _send(front, transmitter, [], list(read_back.to_repeat), unsettled):
        return False
    settled = owed.rooms.keys() - unsettled
    await asyncio.gather(*[cluster.call(settle, room_id, server) for room_id in settled])
    await asyncio.gather(*[cluster.call(end_replay, room_id, server) for room_id in unsettled])
    await cluster.call(caught_up, server, list(owed.rooms), [number for number, _ in owed.edus])
    return True


async def _give_up_replays(front: Front, server: str, room_ids: list[str]) -> None:
    for room_id in room_ids:
        if await front.cluster.call(end_replay, room_id, server):
            logger.warning("%s must fetch the rest of what it missed in %s", server, room_id)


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
        edu_count = how_many_edus_fit(texts)
        # Room keys go before the messages that they decrypt.
        most = MAX_PDUS if edu_count == len(edus) and not starts_alone(texts) else 0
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
