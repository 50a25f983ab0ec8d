"""A long catch-up reaches a server that answers first, and prunes its queue as Synapse does."""

import asyncio
from types import SimpleNamespace
from urllib.parse import unquote

import orjson
import pytest

from cairn.federation.client import FederationClient
from cairn.federation.errors import Refused
from cairn.federation.outbound import absences, read_back
from cairn.federation.outbound.destination import Destination
from cairn.federation.outbound.transmitter import Transmitter
from cairn.rooms.compaction.operations import compact_room
from cairn.rooms.registry import require_room
from cairn.rooms.remote.outbound_log import OutboundLog
from tests.federation.test_own_outages import rig  # noqa: F401
from tests.federation.test_undelivered import is_caught_up, uncut, write_off
from tests.rigs.waiting import eventually
from tests.rooms.room_rig import ADA, Branch, new_room, receive, say

BODIES = [str(number) for number in range(120)]


@pytest.fixture
def peer(monkeypatch):
    """It stores `speed` events each time that it is asked for one."""

    async def attempt(self, transaction):
        peer.transmitter = self
        if await peer.when_sent(transaction):
            return 503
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


async def say_live(local, peer, bodies):
    def talk(shard):
        room = new_room(shard, name="live")
        receive(room, Branch(room).member("@bob:b.test"))
        return [say(room, body).event for body in bodies]

    peer.contents |= {event.event_id: event.content for event in await local.on_shard(0, talk)}


@pytest.mark.parametrize("shows", [True, False])
@pytest.mark.parametrize("is_written_off", [False, True])
async def test_nor_does_the_queue_behind_an_outage_or_a_catch_up(
    rig,  # noqa: F811
    peer,
    monkeypatch,
    is_written_off,
    shows,
):
    """A server that shows nothing of it is waited for once."""

    async def hold_until_all_is_queued(transaction):
        peer.when_sent = go_on
        await eventually(lambda: len(queued) >= len(live))
        return not is_written_off

    def add_pdu(self, parcel, room_id, real=Destination.add_pdu):
        real(self, parcel, room_id)
        queued.extend([parcel] if b"live" in parcel.json and b"body" in parcel.json else [])

    live, queued = [f"live {number}" for number in range(300)], []
    go_on, peer.when_sent = peer.when_sent, hold_until_all_is_queued
    monkeypatch.setattr(Destination, "add_pdu", add_pdu)
    monkeypatch.setattr(read_back, "BACKLOG_PATIENCE_S", 60 if shows else 0.01, raising=False)
    if is_written_off:
        await miss(rig.local, peer)
    rig.start()
    if is_written_off:
        await eventually(lambda: peer.when_sent is go_on)
    await say_live(rig.local, peer, live)
    if not shows:
        peer.contents = {key: each for key, each in peer.contents.items() if each["body"] in BODIES}
    await eventually(lambda: live[-1] in [each.get("body") for each in peer.stored + peer.queue])
    if shows:
        bodies = [each.get("body") for each in peer.stored + peer.queue]
        assert [body for body in bodies if body in live] == live
