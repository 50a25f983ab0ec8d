"""A gap comes two events at a time. These servers check a walk every second, not ten minutes."""

import asyncio

import pytest

from sim.remote.history import HISTORY_ENDPOINTS
from tests.federation.scenes import Scene, text
from tests.move.moving_rig import patched_program
from tests.rigs.cairn import running_cairn
from tests.rigs.waiting import eventually

SLOW = """
from cairn.federation.receive.front import gap_filler
from cairn.rooms.inbox import backlog, inbox
backlog.CHECK_WALK_EVERY_S, gap_filler.LONGEST_STRIDE = 1, 2

def is_short(room_id, share):  # In rooms of version 11, nothing that is fetched fits.
    return ":" in room_id and share < 1

def has_space(self, room_id, origin, size=0, share=1.0, real=inbox.Inbox.has_space):
    return not is_short(room_id, share) and real(self, room_id, origin, size, share)

inbox.Inbox.has_space = has_space
inbox.Inbox.is_full = lambda self, room_id, origin, size, share: is_short(room_id, share)
"""


@pytest.fixture(scope="module")
def cairn(tmp_path_factory, authority):
    folder = tmp_path_factory.mktemp("slow")
    program = patched_program(folder / "program", SLOW)
    with running_cairn(folder / "cairn", authority, shards=2, program=program) as server:
        yield server


async def slow_gap(cairn, peers, new_user, is_stored, length):
    """The last message is another server's, and only that is pushed."""
    scene = await Scene.set(await new_user(cairn), peers, room_version="12" if is_stored else "11")
    other = await peers.add_server()
    await (link := peers.link(other)).join(scene.room.id, carol := other.user("carol"))
    await scene.alice.sync()
    said = [scene.say(number) for number in range(length)]
    said.append(scene.room.add(other.signer, carol, "m.room.message", text("last")))
    scene.peer.delay_seconds = other.delay_seconds = 0.2
    return scene, other, link, said


async def synced_until(scene, last):
    synced = []
    async with asyncio.timeout(120):
        while last.id not in synced:
            rooms = (await scene.alice.sync(500)).get("rooms", {}).get("join", {})
            events = rooms.get(scene.room.id, {}).get("timeline", {}).get("events", [])
            synced += [event["event_id"] for event in events]
    return synced


@pytest.mark.parametrize("is_stored", [True, False])
async def test_an_ancestor_that_is_pushed_meanwhile_comes_first(cairn, peers, new_user, is_stored):
    scene, _, link, said = await slow_gap(cairn, peers, new_user, is_stored, 60)
    assert await scene.link.send(said[-2:-1]) == await link.send(said[-1:]) == {}
    await eventually(lambda: peers.commons.requests["get_missing_events"] >= 15)
    assert await link.send(said[:1]) == {}
    ids = [event.id for event in said]
    synced = [each for each in await synced_until(scene, said[-1]) if each in ids]
    assert synced == sorted(synced, key=ids.index)
    scene.peer.refused |= HISTORY_ENDPOINTS
    listed = [event["event_id"] for event in await scene.alice.history(scene.room.id)]
    assert listed[-len(ids) :] == ids


@pytest.mark.parametrize("is_stored", [True, False])
async def test_it_cannot_hold_up_a_server_that_lacks_it(cairn, peers, new_user, is_stored):
    scene, other, link, said = await slow_gap(cairn, peers, new_user, is_stored, 2000)
    other.refused |= HISTORY_ENDPOINTS
    assert await scene.link.send(said[-2:-1]) == await link.send(said[-1:]) == {}
    await synced_until(scene, said[-1])
    oldest = await scene.alice.request("GET", f"/rooms/{scene.room.id}/event/{said[0].id}")
    assert oldest.status == 404
    scene.peer.refused |= HISTORY_ENDPOINTS
