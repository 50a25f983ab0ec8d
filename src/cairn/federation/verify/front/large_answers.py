"""Reading an answer that holds a room's whole state, without holding it in memory.

A large answer goes to a scratch file and is indexed in place. Only a page of its events is ever
parsed at once; the index costs a few hundred bytes an event.
"""

import asyncio
import mmap
import weakref
from collections import Counter
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator
from contextlib import suppress
from itertools import islice

import msgspec
from msgspec import Raw

from cairn.cluster.front import Front
from cairn.cluster.scratch import Scratch
from cairn.federation.client import Body
from cairn.federation.errors import Unreachable
from cairn.federation.outside import remote
from cairn.federation.verify.front.reserving import reserve_for
from cairn.federation.verify.front.verifier import Verifier
from cairn.protocol.events import Event
from cairn.protocol.identifiers import is_server_name, server_of
from cairn.protocol.names import CREATE, CREATE_KEY, JOIN_RULES, JOIN_RULES_KEY
from cairn.protocol.parsing import UnverifiedEvent
from cairn.protocol.versions import RoomVersion

MAX_ANSWER_BYTES = 2 << 30
IN_MEMORY_BYTES = 8 << 20
SILENCE_S = 300.0
WHOLE_ANSWER_S = 3600.0
"""Or a server that trickles would hold the room's join lock for good, and so bar a decline."""
PAGE_EVENTS, PAGE_BYTES = 500, 256 << 10
"""The disk budget sees a page only once it is stored, so it must be small beside any budget."""
MAX_SIGNERS = 20_000
COMMONEST_SIGNERS = 20
SLICE_EVENTS = 1000

Store = Callable[[list[Event], list[str]], Awaitable[list[str]]]
"""Takes events, and the IDs of those in the state. Gives those that lack their auth events."""
Unstored = tuple[Raw, bool]
"""An event, and whether it is in the state rather than only in the auth chain."""


class StateAnswer(msgspec.Struct):
    """From `send_join`, or from `/state`, which calls the state `pdus`."""

    state: list[Raw] = []
    pdus: list[Raw] = []
    auth_chain: list[Raw] = []
    event: Raw = Raw(b"null")
    members_omitted: bool = False


class _Outline(msgspec.Struct, gc=False):
    depth: int
    signatures: dict[str, dict[str, Raw]]


class _Rule(msgspec.Struct):
    type: str
    state_key: str
    content: dict[str, object]


_decode_outline = msgspec.json.Decoder(_Outline).decode
_decode_rule = msgspec.json.Decoder(_Rule).decode


async def fetch_state(front: Front, server: str, method: str, uri: str, body: Body) -> StateAnswer:
    request = remote(front).stream(server, method, uri, body, silence_s=SILENCE_S)
    try:
        async with asyncio.timeout(WHOLE_ANSWER_S), request as response:
            contents = await _contents(front, server, response.content.iter_any())
    except TimeoutError:
        raise Unreachable(server, "Its answer took too long") from None
    try:
        return msgspec.json.decode(contents, type=StateAnswer)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise Unreachable(server, f"The answer is malformed: {error}") from None


async def proves_version(
    answer: StateAnswer, room_id: str, version: RoomVersion, verifier: Verifier
) -> bool:
    """Whether the state has the room's own create event, and that names this version."""
    for start in range(0, len(answer.state), SLICE_EVENTS):
        part = map(bytes, answer.state[start : start + SLICE_EVENTS])
        likely = [json for json in part if CREATE.encode() in json]
        for event in filter(None, await verifier.sound_events(likely, room_id, version)):
            is_founder = version.hashed_room_ids or server_of(event.sender) == server_of(room_id)
            if (event.type, event.state_key) == CREATE_KEY and is_founder:
                return bool(event.content.get("room_version", "1") == version.identifier)
        await asyncio.sleep(0)
    return False


async def claims_public(answer: StateAnswer) -> bool:
    """Whether the state says that anyone may join. It is not verified."""
    for start in range(0, len(answer.state), SLICE_EVENTS):
        for json in map(bytes, answer.state[start : start + SLICE_EVENTS]):
            with suppress(msgspec.DecodeError, UnicodeDecodeError, RecursionError):
                event = _decode_rule(json) if JOIN_RULES.encode() in json else None
                if event and (event.type, event.state_key) == JOIN_RULES_KEY:
                    return event.content.get("join_rule") == "public"
        await asyncio.sleep(0)
    return False


def commonest_signers(answer: StateAnswer) -> list[str]:
    """Of a sample of the state. They are the likeliest to be alive, and to have met the others."""
    counts: Counter[str] = Counter()
    for source in answer.state[:: 1 + len(answer.state) // SLICE_EVENTS]:
        with suppress(msgspec.DecodeError, UnicodeDecodeError, RecursionError):
            counts.update(filter(is_server_name, islice(_decode_outline(source).signatures, 2)))
    return [server for server, _ in counts.most_common(COMMONEST_SIGNERS)]


async def fetch_keys(
    answer: StateAnswer, room_id: str, version: RoomVersion, verifier: Verifier
) -> None:
    """Ahead of `store_state`, which then seldom has to wait for another server."""
    _, samples = await _by_depth(answer.state + answer.auth_chain)
    await verifier.examine(samples, room_id, version)


async def store_state(
    front: Front,
    answer: StateAnswer,
    room_id: str,
    version: RoomVersion,
    verifier: Verifier,
    store: Store,
) -> list[Unstored]:
    """Verify the events and store them, each after those it cites. Forgeries are left out.

    Gives those that lack a key, or rest on one that does.
    """
    state = answer.state or answer.pdus
    sources = state + answer.auth_chain
    order, samples = await _by_depth(sources)
    # All the signers' keys are fetched at once, so that dead servers time out together.
    await verifier.examine(samples, room_id, version)
    unstored = []
    while order:
        deferred = []
        for page in _pages(order, sources):
            # An event that is in both lists is checked once.
            places = {bytes(sources[index]): index for index in reversed(page)}
            await reserve_for(front, room_id, (sources[index] for index in places.values()))
            events = await verifier.examine(places, room_id, version)
            examined = list(zip(events, places.values(), strict=True))
            sound = [(event, index) for event, index in examined if isinstance(event, Event)]
            unstored += [index for event, index in examined if isinstance(event, UnverifiedEvent)]
            in_state = [event.event_id for event, index in sound if index < len(state)]
            waiting = set(await store([event for event, _ in sound], in_state))
            deferred += [index for event, index in reversed(sound) if event.event_id in waiting]
        # Depth is only a hint, so what came too early gets another turn while that helps.
        if len(deferred) >= len(order):
            break
        order = deferred
    return [(sources[index], index < len(state)) for index in sorted([*unstored, *order])]


async def _contents(front: Front, server: str, chunks: AsyncIterator[bytes]) -> bytes | mmap.mmap:
    start = bytearray()
    while len(start) <= IN_MEMORY_BYTES:
        if not (chunk := await anext(chunks, b"")):
            return bytes(start)
        start += chunk
    scratch = front.service(Scratch)
    with scratch.create() as file:
        try:
            scratch.write(file, bytes(start))
            async for chunk in chunks:
                scratch.write(file, chunk)
                if file.tell() > MAX_ANSWER_BYTES:
                    raise Unreachable(server, "The room's state is too large")
            file.flush()
            mapped = mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ)
        except BaseException:
            scratch.remove(file.name)
            raise
    # Its blocks stay allocated for as long as any event refers to the mapping.
    weakref.finalize(mapped, scratch.remove, file.name)
    return mapped


async def _by_depth(sources: list[Raw]) -> tuple[list[int], list[Raw]]:
    """The events' places in order, and an event for each key that signed any."""
    depths: dict[int, list[int]] = {}
    signers: dict[tuple[str, tuple[str, ...]], Raw] = {}
    for index, source in enumerate(sources):
        if index % SLICE_EVENTS == 0:
            await asyncio.sleep(0)
        try:
            outline = _decode_outline(source)
        except (msgspec.DecodeError, UnicodeDecodeError, RecursionError):
            continue
        depths.setdefault(outline.depth, []).append(index)
        if len(outline.signatures) <= 2 and len(signers) < MAX_SIGNERS:
            for server, by in outline.signatures.items():
                signers[server, tuple(by)] = source
    return [index for depth in sorted(depths) for index in depths[depth]], [*signers.values()]


def _pages(order: list[int], sources: list[Raw]) -> Iterator[list[int]]:
    page, size = [], 0
    for index in order:
        page.append(index)
        size += len(sources[index])
        if len(page) >= PAGE_EVENTS or size > PAGE_BYTES:
            yield page
            page, size = [], 0
    if page:
        yield page
