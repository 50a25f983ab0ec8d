"""A server pushes one message, and would serve all that come before it, but they do not fit the
inbox. It pushes those later. In the control they fit.
"""
# ruff: noqa: F811

import time

from tests.federation.conftest import new_user, peers  # noqa: F401
from tests.federation.test_inbox_quotas import cairn, junk, scene  # noqa: F401
from tests.rigs.known_bugs import CONTROL, known_bug, verdict


async def synced_until(scene, event_ids, seconds):
    shown, deadline = [], time.monotonic() + seconds
    while event_ids.isdisjoint(shown) and time.monotonic() < deadline:
        rooms = (await scene.alice.sync(500)).get("rooms", {}).get("join", {})
        events = rooms.get(scene.room.id, {}).get("timeline", {}).get("events", [])
        shown += [event["event_id"] for event in events]
    return shown


@known_bug("full-inbox-reorders", slow=True)
async def test_full_inbox_shows_descendants_first(scene):
    scene.peer.refused |= {"state_ids", "state"}
    said = [scene.say(junk()["body"][:6000]) for _ in range(50 if CONTROL else 2000)]
    last = scene.say("last")
    assert await scene.link.send([last]) == {}
    if last.id in await synced_until(scene, {last.id}, 75):
        assert await scene.link.send(said[:1]) == {}
        late = said[0].id in await synced_until(scene, {said[0].id}, 5)
        verdict("no ancestor synced after the last message", f"late: {late}", not late)
