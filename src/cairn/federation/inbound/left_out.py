"""Keeping the events that a join could not verify, and trying them again."""

import asyncio
from contextlib import suppress

from msgspec import Raw

from cairn.cluster.front import Front
from cairn.cluster.shard.shard import now_ms
from cairn.federation.inbound.gaps import unknown_events
from cairn.federation.inbound.large_answers import StateAnswer
from cairn.federation.inbound.left_out_store import (
    PAGE_EVENTS,
    LeftOut,
    has_expired,
    keep_left_out,
    read_left_out,
    restore_left_out,
)
from cairn.federation.inbound.receiving import version_of
from cairn.federation.inbound.verifier import KeysUnavailable, Verifier
from cairn.protocol.canonical import decode_object
from cairn.protocol.errors import MatrixError
from cairn.protocol.events import Event
from cairn.protocol.identifiers import server_of
from cairn.protocol.parsing import parse_pdu
from cairn.protocol.versions import ROOM_VERSIONS, RoomVersion

MAX_KEPT_BYTES = 16 << 20
SLICE_EVENTS = 50


async def keep_unimported(
    front: Front, answer: StateAnswer, room_id: str, version: RoomVersion
) -> None:
    """Keep what the room lacks of a join's answer, the state first."""
    space, kept = MAX_KEPT_BYTES, set[str]()
    for sources, is_state in ((answer.state, True), (answer.auth_chain, False)):
        for start in range(0, len(sources), PAGE_EVENTS):
            page = await _describe(sources[start : start + PAGE_EVENTS], version, is_state)
            unknown = await front.cluster.call(unknown_events, room_id, list(page.keys() - kept))
            lacking = [page[event_id] for event_id in unknown]
            if (space := space - sum(len(each.json) for each in lacking)) < 0:
                return
            if lacking:
                kept.update(unknown)
                await front.cluster.call(keep_left_out, room_id, lacking)


async def retry_left_out(front: Front, room_id: str, server: str = "") -> bool:
    """Try the events of one server, or of all. Whether any was stored."""
    call, verifier, after, has_gained = front.cluster.call, Verifier(front), (server, ""), False
    found = await call(version_of, room_id)
    while found and (page := await call(read_left_out, room_id, after)):
        if not (page := [each for each in page if server in ("", each.server)]):
            break
        sound, hopeless = await _verify(page, room_id, ROOM_VERSIONS[found[0]], verifier)
        has_gained |= await call(restore_left_out, room_id, sound, hopeless)
        after = (page[-1].server, page[-1].event_id)
    return has_gained


async def _describe(sources: list[Raw], version: RoomVersion, is_state: bool) -> dict[str, LeftOut]:
    page = {}
    for count, json in enumerate(map(bytes, sources), 1):
        with suppress(MatrixError):
            event_id = parse_pdu(json, version).event_id
            server = server_of(decode_object(json)["sender"])
            page[event_id] = LeftOut(server, event_id, json, is_state, now_ms())
        if count % SLICE_EVENTS == 0:
            await asyncio.sleep(0)
    return page


async def _verify(
    page: list[LeftOut], room_id: str, version: RoomVersion, verifier: Verifier
) -> tuple[list[Event], list[tuple[str, str]]]:
    parsed = [parse_pdu(each.json, version) for each in page]
    await verifier.fetch_keys(parsed)
    sound, hopeless = [], []
    for each, unverified in zip(page, parsed, strict=True):
        is_hopeless = has_expired(each) or unverified.room_id != room_id
        try:
            sound += [] if is_hopeless else [verifier.verify(unverified, version)]
        except MatrixError as refusal:
            is_hopeless = not isinstance(refusal, KeysUnavailable)
        if is_hopeless:
            hopeless.append((each.server, each.event_id))
        await asyncio.sleep(0)
    return sound, hopeless
