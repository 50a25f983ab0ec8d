"""What a front keeps of a room: in memory, in its archive, and across a change of owner."""

import asyncio
from types import SimpleNamespace

import pytest

from cairn.cluster.client import CALL_PATIENCE_S
from cairn.rooms.store.head import Card
from cairn.rooms.views.news import View, Viewer
from cairn.rooms.views.updates import Alert, Line, Stale, Start, merge
from cairn.runtime.tasks import Tasks
from cairn.services.sync import tails as module
from cairn.services.sync.tail import UNKNOWN
from cairn.services.sync.tails import CHUNKS, SHEETS, Tails
from tests.client.readers import bodies, room_filter, section
from tests.client.test_filling_limited_syncs import fill
from tests.rigs.local import LocalCluster

SHARD = SimpleNamespace(server_name="here")


def chunk_of(positions):
    def line(at):
        facts = ("m.room.message", "@a:far", None, 1, False, None, "", b"", None, None)
        return Line(at, b"%d" % at, f"${at}", *facts, Alert(at, at, "@a:far", 0, 2))

    return merge(SHARD, list(map(line, positions)))


@pytest.fixture
def tails(monkeypatch):
    for memory in (CHUNKS, SHEETS):
        monkeypatch.setattr(memory, "used_bytes", 0)
    front = SimpleNamespace(
        feeds=SimpleNamespace(open=lambda *_: None),
        tasks=SimpleNamespace(repeat=lambda *_: None),
        cluster=SimpleNamespace(shard_of=lambda _: 0),
    )
    return Tails(front, lambda: None)


def positions_back(tail, newest, after):
    return [line.position for line in tail.events_back(newest, after)]


async def test_a_busy_rooms_past_is_archived_within_its_bounds(tails, monkeypatch):
    monkeypatch.setattr(CHUNKS, "limit_bytes", 100_000)
    monkeypatch.setattr(SHEETS, "limit_bytes", 30_000)
    tail = tails.take("!a")
    tail.restart(0)
    for first in range(1, 8000, 10):
        tails._on_chunk("!a", chunk_of(range(first, first + 10)), is_first=False)
        await tails._tick()
        assert CHUNKS.used_bytes <= CHUNKS.limit_bytes
        assert SHEETS.used_bytes <= SHEETS.limit_bytes + 1000
    assert 0 < tail.pages_from < tail.covers_from - 100
    for newest in (8000, tail.covers_from + 3, tail.covers_from - 15):
        after = tail.pages_from + 4
        assert positions_back(tail, newest, after) == list(range(newest, after, -1))


async def test_a_quiet_rooms_past_is_let_go(tails):
    tail = tails.take("!a")
    tail.restart(0)
    tails._on_chunk("!a", chunk_of([1, 2]), is_first=False)
    for _ in range(module.MAX_GENERATIONS):
        await tails._tick()
    assert (tail.chunks, tail.pages_from, CHUNKS.used_bytes) == ([], 2, 0)


@pytest.mark.parametrize("is_filled", [True, False])
def test_a_hole_is_filled_or_else_ends_the_past(tails, is_filled):
    tail = tails.take("!a")
    tail.restart(0)
    tail.append(chunk_of([1, 2]))
    for first_owners_start in (4, 7):  # The feed is lost twice.
        tail.break_off()
        tail.begin(Start(first_owners_start, Card()))
        tail.append(chunk_of([first_owners_start + 1]))
    assert (tail.hole.since, tail.hole.through) == (2, 7)
    tail.mend(chunk_of([3, 5, 6]) if is_filled else None)
    excerpt = tail.excerpt(1, View(10), Viewer("@b:here"))
    assert (excerpt and excerpt.news.timeline) == (
        [b"2", b"3", b"5", b"6", b"8"] if is_filled else None
    )
    assert tail.pages_from == (0 if is_filled else 7)


def test_a_redacted_event_is_in_no_excerpt(tails):
    tail = tails.take("!a")
    tail.restart(0)
    tail.append(chunk_of([1, 2, 3]))
    tail.append(merge(SHARD, [Stale(2, is_redacted=True)]))
    assert tail.excerpt(1, View(10), Viewer("@b:here")) is None
    assert tail.excerpt(2, View(10), Viewer("@b:here")).news.timeline == [b"3"]


async def test_a_gap_that_spans_a_failover_is_filled_by_the_front(start_cairn, enrol):
    server = start_cairn(settings={"processes.fronts": "1", "processes.shard_workers": "1"})
    ada, bob = await enrol(server, "ada"), await enrol(server, "bob")
    room, short = await ada.create_room(), room_filter(timeline={"limit": 2})
    await bob.join(room)
    await bob.now(short)
    since = bob.since
    await ada.set_state(room, "m.room.topic", {"topic": "new"})
    await ada.say(room, "0", "1")
    (worker,) = [p for p in server.programs.living() if "cairn.node.shard_worker" in p.cmdline()]
    worker.kill()
    await ada.say(room, *"23456")
    await ada.now()
    reply = await bob.until(lambda reply: section(reply, room), short)
    events, served_by = await fill(bob, room, reply, since, limit=3)
    shown = section(reply, room)["timeline"]["events"]
    assert (bodies(events[::-1] + shown), served_by) == (list("0123456"), "front")


async def test_a_room_that_is_left_while_it_is_being_followed_holds_nothing_up(tmp_path):
    async with LocalCluster(tmp_path) as local:
        tasks = Tasks()
        tails = Tails(SimpleNamespace(feeds=local.feeds, tasks=tasks, cluster=local.cluster), print)
        left, _ = tails.take("!left"), tails.take("!kept")
        following = asyncio.create_task(tails.follow(["!left", "!kept"]))
        await asyncio.sleep(0)
        tails.release(left)
        await asyncio.wait_for(following, CALL_PATIENCE_S / 5)
        assert tails.rooms["!kept"].position != UNKNOWN
        tasks.cancel()
