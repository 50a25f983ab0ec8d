"""Links come between the pages of a walk back. See the limits of promise 4."""

import asyncio
import time
from types import SimpleNamespace
from urllib.parse import unquote

import pytest

from cairn.rooms.history import trails
from cairn.services.history.markers import GAPS_KEY
from sim.remote.server import RemoteServer
from tests.federation.scenes import Scene, bodies, crash
from tests.federation.test_gaps_and_cuts import forget, said_before


@pytest.fixture
def cairn(start_cairn):
    return start_cairn()


async def deliver(scene, *events):
    for event in events:
        assert await scene.link.send([event]) == {}
        await scene.alice.wait_for_event(scene.room.id, event.id)


async def page_from(scene, token):
    page = await anext(scene.alice.pages(scene.room.id, token, limit=1))
    return page["chunk"][0]["content"]["body"], page["end"]


def chain(scene, name, root):
    """First <- link <- last. The peer does not serve the link."""
    first = scene.say(f"first {name}", root)
    link = scene.say(f"link {name}", [first])
    last = scene.say(f"last {name}", [link])
    forget(scene, link, last, knows_state=True)
    return first, link, last


async def disturbed_walk(scene, count):
    """Each page has one event, which a link then moves to where the walk has yet to go."""
    root = list(scene.room.tips.values())
    firsts, links, lasts = zip(*(chain(scene, n, root) for n in range(count)), strict=True)
    await deliver(scene, *lasts, *firsts)
    token = None
    for n in reversed(range(count)):
        body, token = await page_from(scene, token)
        assert body == f"first {n}"
        await deliver(scene, links[n])
    return token


@pytest.fixture
async def scene(cairn, peers, new_user):
    """No member may send the events that merge forks."""
    levels = {"events": {"org.matrix.dummy_event": 101}}
    options = {"room_version": "11", "power_level_content_override": levels}
    return await Scene.set(await new_user(cairn), peers, **options)


@pytest.mark.parametrize("count", [1, 30])
async def test_a_walk_gives_each_event_once_and_a_fresh_one_has_the_true_order(cairn, scene, count):
    token = await disturbed_walk(scene, count)
    assert len(token) < 300
    crash(cairn)
    rest = [f"{kind} {n}" for n in reversed(range(count)) for kind in ("last", "link")]
    assert await said_before(scene, token) == rest
    assert await said_before(scene, token) == rest
    whole = [f"{kind} {n}" for n in range(count) for kind in ("first", "link", "last")]
    assert await bodies(scene.alice, scene.room.id) == whole


async def test_made_up_tokens_cannot_fill_the_disk(scene):
    start = await disturbed_walk(scene, trails.MAX_STRETCHES)
    statuses = []
    for n in [*range(trails.MAX_WALKS + 1), 0]:
        path = f"/rooms/{scene.room.id}/messages?dir=b&limit=1&from={start}{n:04x}"
        statuses.append((await scene.alice.request("GET", path)).status)
    assert statuses == [200] * trails.MAX_WALKS + [400, 200]


@pytest.mark.parametrize("question", ["messages?limit=100", "timestamp_to_event?ts={}"])
async def test_a_gap_that_closes_while_a_read_waits_is_not_skipped(
    cairn, peers, new_user, monkeypatch, question
):
    asked, closed = asyncio.Event(), asyncio.Event()

    async def answer_late(server, request, answer=RemoteServer.answer):
        if "/backfill/" in request.path and link.id in unquote(request.path):
            asked.set()
            await closed.wait()
        return await answer(server, request)

    link = SimpleNamespace(id="none yet")
    monkeypatch.setattr(RemoteServer, "answer", answer_late)
    scene = await Scene.set(await new_user(cairn), peers)
    dated = time.time_ns() // 1_000_000 + 1000
    link, last = scene.say("link", timestamp_ms=dated), scene.say("last", timestamp_ms=dated + 1)
    forget(scene, link, last, knows_state=True)
    await deliver(scene, last)
    path = f"/rooms/{scene.room.id}/{question.format(dated)}&dir=f"
    version = "v3" if question.startswith("messages") else "v1"
    reading = asyncio.create_task(scene.alice.request("GET", path, version=version))
    await asyncio.wait_for(asked.wait(), 60)
    await deliver(scene, link)
    closed.set()
    reply = (await reading).ok()
    assert link.id in [event["event_id"] for event in reply.get("chunk", [reply])]
    assert GAPS_KEY not in reply
