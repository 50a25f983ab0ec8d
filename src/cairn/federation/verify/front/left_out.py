"""The front's side of `left_out_store`: keeping unverified events, and trying them again."""

import asyncio
from collections.abc import Sequence
from itertools import compress

from cairn.cluster.front import Front
from cairn.cluster.shard.ages import read_aged_ms
from cairn.federation.keyring import Keyring
from cairn.federation.verify.front.inquiry import Inquiry
from cairn.federation.verify.front.large_answers import Unstored
from cairn.federation.verify.front.verifier import Verifier
from cairn.federation.verify.front.witnesses import Provenance, Signed
from cairn.federation.verify.shard.late_state import Point
from cairn.federation.verify.shard.left_out_store import (
    PAGE_BYTES,
    PAGE_EVENTS,
    LeftOut,
    has_expired,
    keep_left_out,
    not_yet_kept,
    read_left_out,
    settle_left_out,
)
from cairn.federation.verify.shard.room_keys import note_objectors, possible_holders, standing_in
from cairn.protocol.events import Event
from cairn.protocol.names import MEMBER
from cairn.protocol.parsing import UnverifiedEvent, parse_pdu
from cairn.protocol.versions import RoomVersion
from cairn.rooms.unverified.precautions import restricts

MAX_PUT_TO_SIGNERS = 10
"""Of one page's events, at each try."""
HOLDERS_AT_ONCE = 20
ASKS_ALL_FROM_LEVEL = 8


async def keep_unstored(
    front: Front,
    room_id: str,
    version: RoomVersion,
    unstored: Sequence[Unstored],
    verifier: Verifier,
    source: str,
) -> None:
    """Those that may restrict the room go first, in case there is no space for all."""
    call, is_from_join = front.cluster.call, verifier.provenance is not None
    for page in _pages(sorted(unstored, key=lambda each: _is_plain_member(bytes(each[0])))):
        bodies = [bytes(body) for body, _ in page]
        outcomes = await verifier.examine(bodies, room_id, version)
        genuine = {
            outcome.event_id: (body, is_state)
            for outcome, body, (_, is_state) in reversed(
                [*zip(outcomes, bodies, page, strict=True)]
            )
            if outcome is not None
        }
        new = await call(not_yet_kept, room_id, [*genuine])
        rows = []
        for event_id in new:
            body, is_state = genuine[event_id]
            event = parse_pdu(body, version)
            rows.append(
                LeftOut(
                    event_id=event_id,
                    json=body,
                    server=next(iter(verifier.lacks(event)), ""),
                    source=source,
                    is_from_join=is_from_join,
                    is_upheld=is_from_join,
                    point=Point() if is_state else None,
                )
            )
        if rows:
            await call(keep_left_out, room_id, rows)


async def keyless_beneath(
    event: Event, unstored: Sequence[Unstored], version: RoomVersion, verifier: Verifier
) -> set[str]:
    """The servers whose missing keys keep an event's auth chain from being stored."""
    cited: dict[str, tuple[Sequence[str], list[str]]] = {}
    for page in _pages(unstored):
        for each in (parse_pdu(body, version) for body, _ in page):
            cited[each.event_id] = each.claim.auth_events, [*verifier.lacks(each)]
        await asyncio.sleep(0)
    servers, pending = set[str](), list(event.auth_events)
    while pending:
        auth_events, keyless = cited.pop(pending.pop(), ((), []))
        servers.update(keyless)
        pending += auth_events
    return servers


async def retry_left_out(front: Front, room_id: str, version: RoomVersion) -> bool:
    """Whether any has found its place."""
    call, after, has_gained = front.cluster.call, "", False
    verifiers: dict[Provenance | None, Verifier] = {}
    standing = await call(standing_in, room_id)
    inquiry = Inquiry(front, room_id, standing.create_id)
    aged_ms = await call(read_aged_ms, front.cluster.shard_of(room_id))
    while page := await call(read_left_out, room_id, after):
        sound, hopeless = [], [each.event_id for each in page if has_expired(each, aged_ms)]
        for provenance in {_provenance_of(each) for each in page}:
            verifier = verifiers.setdefault(provenance, Verifier(front, provenance))
            rows = [each for each in page if _provenance_of(each) == provenance]
            outcomes = await verifier.examine([each.json for each in rows], room_id, version)
            sound += [event for event in outcomes if isinstance(event, Event)]
            hopeless += [row.event_id for row, o in zip(rows, outcomes, strict=True) if o is None]
            if provenance:
                unproven = [event for event in outcomes if isinstance(event, UnverifiedEvent)]
                disowned = await _disowned(unproven, verifier, inquiry, front.service(Keyring))
                for owner in {server for server, _ in disowned}:
                    await call(note_objectors, room_id, owner, [owner])
                holders = standing.witnesses
                if disowned and front.cluster.view.level >= ASKS_ALL_FROM_LEVEL:
                    holders = await call(possible_holders, room_id)
                for owner, event in disowned:
                    known = provenance.source, front.server_name, owner
                    if not await _is_held(inquiry, [s for s in holders if s not in known], event):
                        hopeless.append(event.event_id)
        has_gained |= await call(settle_left_out, room_id, sound, hopeless)
        after = page[-1].event_id
    return has_gained


async def _is_held(inquiry: Inquiry, servers: list[str], event: UnverifiedEvent) -> bool:
    for start in range(0, len(servers), HOLDERS_AT_ONCE):
        some = servers[start : start + HOLDERS_AT_ONCE]
        if any(await asyncio.gather(*(inquiry.shows(server, event) for server in some))):
            return True
    return False


async def _disowned(
    events: list[UnverifiedEvent], verifier: Verifier, inquiry: Inquiry, keyring: Keyring
) -> list[Signed]:
    """Those that their supposed signer, which is in the room, has neither the key for nor holds.

    So it is with true events too, if that server was set up afresh. So every notary must have
    denied the key, and the caller keeps those that another server of the room holds.
    """
    if keyring.notaries:
        events = list(filter(verifier.is_hopeless, events))
    asked = [
        (server, event)
        for event in sorted(events, key=lambda e: (not restricts(e.claim), e.claim.type == MEMBER))
        for server in verifier.lacks(event)
        if not keyring.is_silent(server)
    ][:MAX_PUT_TO_SIGNERS]
    denials = await asyncio.gather(*(inquiry.denies(*each) for each in asked))
    return list(compress(asked, denials))


def _provenance_of(each: LeftOut) -> Provenance | None:
    return Provenance(each.source) if each.is_from_join else None


def _is_plain_member(json: bytes) -> bool:
    return MEMBER.encode() in json and b'"ban"' not in json


def _pages(unstored: Sequence[Unstored]) -> list[list[Unstored]]:
    pages: list[list[Unstored]] = []
    size = 0
    for each in unstored:
        if not pages or len(pages[-1]) >= PAGE_EVENTS or size > PAGE_BYTES:
            pages.append([])
            size = 0
        pages[-1].append(each)
        size += len(each[0])
    return pages
