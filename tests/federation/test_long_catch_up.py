"""A long catch-up reaches a server that answers first, and prunes its queue as Synapse does."""

import asyncio
from types import SimpleNamespace
from urllib.parse import unquote

import orjson
import pytest

from cairn.federation.client import FederationClient
from cairn.federation.errors import Refused
from cairn.federation.outbound import absences
from cairn.federation.outbound.transmitter import Transmitter
from cairn.rooms.compaction.operations import compact_room
from cairn.rooms.registry import require_room
from cairn.rooms.remote.outbound_log import OutboundLog
from tests.federation.test_own_outages import rig  # noqa: F401
from tests.federation.test_undelivered import is_caught_up, uncut, write_off
from tests.rigs.waiting import eventually
from tests.rooms.room_rig import ADA, say

BODIES = [str(number) for number in range(120)]


@pytest.fixture
def peer(monkeypatch):
    """It stores `speed` events each time that it is asked for one."""

    async def attempt(self, transaction):
        peer.transmitter = self
        await peer.when_sent(transaction)
        for pdu in orjson.loads(transaction.body)["pdus"]:
            if pdu["content"] not in peer.queue + peer.stored:
                peer.queue.append(pdu["content"])
        if len(peer.queue) >= 100:
            del peer.queue[:-1]
        return 200

    async def event(self, server, method, uri):
        peer.when_asked()
        peer.stored += peer.queue[: peer.speed]
        del peer.queue[: peer.speed]
        if peer.contents.get(unquote(uri.rpartition("/")[2])) not in peer.stored:
            raise Refused(server, 404, {})
        return b"{}"

    async def go_on(transaction):
        pass

    peer = SimpleNamespace(queue=[], stored=[], contents={}, speed=20, when_asked=lambda: None)
    peer.when_sent = go_on
    monkeypatch.setattr(Transmitter, "_attempt", attempt)
    monkeypatch.setattr(FederationClient, "call_raw", event)
    monkeypatch.setattr(absences, "FIRST_REST_MS", 1)
    return peer


async def miss(local, peer):
    entries = await uncut(local, BODIES)
    peer.contents = {entry.event.event_id: entry.event.content for entry in entries}
    await write_off(local, entries[0])
    return entries[0].event.room_id


@pytest.mark.parametrize("is_cut", [False, True])
async def test_no_page_overruns_the_last(rig, peer, is_cut):  # noqa: F811
    room_id = await miss(rig.local, peer)
    if is_cut:
        await rig.local.call(compact_room, room_id)
    rig.start()
    await eventually(lambda: is_caught_up(rig.local))
    assert [content["body"] for content in peer.stored] == BODIES


async def test_a_wait_that_is_abandoned_pays_for_nothing(rig, peer):  # noqa: F811
    def lose_the_page():
        peer.queue.clear()
        peer.transmitter.abandon()
        peer.when_asked = lambda: None

    peer.when_asked = lose_the_page
    await miss(rig.local, peer)
    rig.start()
    await eventually(lambda: is_caught_up(rig.local))
    assert [content["body"] for content in peer.stored] == BODIES


async def test_waits_that_are_always_abandoned_come_to_an_end(rig, peer):  # noqa: F811
    def fill_the_queue():
        peer.transmitter.abandon()

    await miss(rig.local, peer)
    peer.speed, peer.when_asked = 0, fill_the_queue
    rig.start()
    await eventually(lambda: is_caught_up(rig.local))


@pytest.mark.parametrize("is_cut", [False, True])
@pytest.mark.parametrize("sender_dies", [False, True])
async def test_a_server_that_is_stuck_gets_the_redactions_again(
    rig,  # noqa: F811
    peer,
    monkeypatch,
    sender_dies,
    is_cut,
):
    async def die_at_the_last_page(transaction):
        if b"later 119" in transaction.body and not has_died.is_set():
            has_died.set()
            await asyncio.Future()

    def talk(shard):
        with (room := require_room(shard, room_id)).writing():
            room.send(ADA, "m.room.redaction", {"redacts": "$secret"})
        for number in range(120):
            say(room, f"later {number}")

    monkeypatch.setattr("cairn.federation.outbound.read_back.PATIENCE_S", 0.01)
    monkeypatch.setattr(OutboundLog, "add_pdu", lambda *_: True)
    room_id, peer.speed = await miss(rig.local, peer), 0
    await rig.local.on_shard(0, talk)
    if is_cut:
        await rig.local.call(compact_room, room_id)
    if sender_dies:
        has_died, peer.when_sent = asyncio.Event(), die_at_the_last_page
        first = rig.start()
        await eventually(has_died.is_set)
        first.stop()
        await rig.local.reopen(0)
    rig.start()
    await eventually(lambda: is_caught_up(rig.local))
    assert {"redacts": "$secret"} in peer.queue
