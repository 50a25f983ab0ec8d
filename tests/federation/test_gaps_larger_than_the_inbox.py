"""A server pushes one message, and serves those before it, but they do not fit the inbox."""
# ruff: noqa: F811

import asyncio

import pytest

from tests.federation.test_inbox_quotas import cairn, free, junk, scene  # noqa: F401


async def shown_up_to(scene, last):
    """The room's messages at the moment when a sync first gives the last one."""
    async with asyncio.timeout(120):
        synced = []
        while last.id not in synced:
            rooms = (await scene.alice.sync(500)).get("rooms", {}).get("join", {})
            events = rooms.get(scene.room.id, {}).get("timeline", {}).get("events", [])
            synced += [event["event_id"] for event in events]
    assert synced[-1] == last.id
    scene.peer.refused |= {"backfill", "get_missing_events", "event"}
    shown = await scene.alice.history(scene.room.id)
    return [event["event_id"] for event in shown if event["content"].get("msgtype") == "m.text"]


@pytest.mark.parametrize("withheld", ["nothing", "the oldest", "the oldest and its state"])
async def test_all_that_is_served_is_shown_before_the_last_message(cairn, scene, withheld):
    said = [scene.say(junk()["body"][:6000]) for _ in range(2000 if withheld == "nothing" else 800)]
    if withheld != "the oldest":
        scene.peer.refused |= {"state_ids", "state"}
    if withheld != "nothing":
        for event in said:
            scene.room._state_before[event.id] = scene.room.state_before(event.id)
        del scene.room.events[said.pop(0).id]
    assert await scene.link.send(said[-1:]) == {}
    assert await shown_up_to(scene, said[-1]) == [event.id for event in said]
    await free(cairn, scene.peer)
