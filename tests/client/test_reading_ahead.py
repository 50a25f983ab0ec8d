"""A front reads a sync's gaps before its client asks, and must give what the shard would."""

import asyncio
import json
from types import SimpleNamespace

import pytest

from cairn.rooms.history.pages import Chunk, PageAhead, Walk
from cairn.rooms.views.filters import EVERYTHING
from cairn.runtime.tasks import Tasks
from cairn.services.sync import read_ahead
from cairn.services.sync.hub import Reader
from cairn.services.sync.read_ahead import MAX_PAGES_HELD, PAGES, Gaps
from cairn.services.sync.tail import Tail
from tests.client.readers import LAZY, bodies, room_filter, section

SHORT = room_filter(timeline={"limit": 1})


class Filler:
    """Pages through a gap two events at a time, with a filter that no tail can serve."""

    def __init__(self, member, room, start, since):
        self.member, self.room, self.start, self.since = member, room, start, since

    async def page(self):
        query = {"from_": self.start, "to": self.since, "limit": 2, "filter": json.dumps(LAZY)}
        page = (await self.member.read(self.room, "messages", dir="b", **query)).ok()
        self.start = page.get("end")
        return page

    async def rest(self):
        events = []
        while self.start:
            events += (await self.page())["chunk"]
        return events


@pytest.fixture
async def begun(ada, bob):
    """Bob has had the first page of a gap, so the others are at hand."""
    room = await ada.create_room()
    await bob.join(room), await bob.now(SHORT)
    since, topic = bob.since, await ada.set_state(room, "m.room.topic", {"topic": "secret"})
    sent = await ada.say(room, *"0123456")
    start = section(await bob.now(SHORT), room)["timeline"]["prev_batch"]
    filler = Filler(bob, room, start, since)
    assert bodies((await filler.page())["chunk"]) == ["5", "4"]
    return filler, [*sent, topic]


async def test_the_pages_are_those_that_the_shard_gives(bob, begun):
    ahead, _ = begun
    direct = Filler(bob, ahead.room, ahead.start, ahead.since)
    pages = [await ahead.page() for _ in range(3)]
    assert [bodies(page["chunk"]) for page in pages] == [["3", "2"], ["1", "0"], []]
    assert ahead.start is None
    assert await direct.page() == pages[0]


async def test_a_redaction_shows_in_a_page_that_was_read_before_it(ada, begun):
    filler, sent = begun
    await ada.call("PUT", "rooms", filler.room, "redact", sent[2], "t", body={})
    assert bodies(await filler.rest()) == ["3", "1", "0"]


async def test_so_does_a_redaction_of_state(ada, begun):
    filler, sent = begun
    await ada.call("PUT", "rooms", filler.room, "redact", sent[-1], "t", body={})
    assert (await filler.rest())[-1]["content"] == {}


async def test_so_does_an_edit(ada, begun):
    filler, sent = begun
    edit = {"msgtype": "m.text", "body": "three"}
    relation = {"rel_type": "m.replace", "event_id": sent[3]}
    await ada.send(filler.room, {**edit, "m.new_content": edit, "m.relates_to": relation})
    assert "m.replace" in (await filler.rest())[0]["unsigned"]["m.relations"]


async def test_a_sender_who_is_ignored_meanwhile_is_left_out(ada, bob, begun):
    ignored = {"ignored_users": {ada.user_id: {}}}
    await bob.call("PUT", "user", bob.user_id, "account_data", "m.ignored_user_list", body=ignored)
    assert bodies(await begun[0].rest()) == []


async def test_a_room_that_is_forgotten_meanwhile_is_refused(bob, begun):
    filler, _ = begun
    await bob.act(filler.room, "leave"), await bob.act(filler.room, "forget")
    with pytest.raises(Exception, match="403"):
        await filler.page()


class Shards:
    """Each room's gap has 40 pages, and calls are answered a round at a time."""

    def __init__(self, rooms):
        self.open, self.rounds = [], 0
        reader = Reader("@bob:here", 0)
        reader.tails = {room: Tail(room, 0) for room in rooms}
        reader.memberships[0] = dict.fromkeys(rooms)
        front = SimpleNamespace(tasks=Tasks(), cluster=self)
        hub = SimpleNamespace(front=front, is_current=lambda *_: asyncio.sleep(0, True))
        watcher = SimpleNamespace(hub=hub, reader=reader, device_id="D", author="D")
        self.gaps = Gaps(watcher, "p1", dict.fromkeys(rooms, "c40"))

    async def call(self, operation, room, viewer, walk):
        self.open.append(answered := asyncio.Event())
        await answered.wait()
        numbers = range(int(walk.start[1:]), 0, -1)[:8]
        chunks = [Chunk(f"c{n}", [b"%d" % n], f"c{n - 1}" if n > 1 else None) for n in numbers]
        return [PageAhead(chunk, 1, 1) for chunk in chunks]

    async def page(self, room, start):
        self.gaps.begin(room, walk := Walk(start, "p1", True, 1, EVERYTHING))
        taking = asyncio.create_task(self.gaps.take(room, walk))
        while True:
            for _ in range(10):
                await asyncio.sleep(0)
            if taking.done():
                return taking.result()
            self.rounds += 1
            while self.open:
                self.open.pop().set()

    async def fill(self, room):
        start, events = "c40", []
        while start:
            chunk = await self.page(room, start)
            start, events = chunk.end, events + chunk.events
        return events


async def test_a_member_of_many_rooms_waits_for_few_calls_and_leaves_nothing_behind():
    shards = Shards(rooms := [f"!{number}" for number in range(10)])
    for room in rooms:
        assert await shards.fill(room) == [b"%d" % n for n in range(40, 0, -1)]
    assert shards.rounds <= 5 + len(rooms) * (40 - MAX_PAGES_HELD) // 8
    assert PAGES.used_bytes == 0


async def test_the_room_being_filled_goes_on_when_the_others_have_used_their_share(monkeypatch):
    monkeypatch.setattr(PAGES, "owner_bytes", 50_000)
    monkeypatch.setattr(read_ahead, "MAX_ROOMS_AT_ONCE", 8)
    shards = Shards([f"!{number}" for number in range(20)])
    assert len(await shards.fill("!0")) == 40
    assert 25_000 < PAGES.used_bytes <= 50_000
    shards.gaps.close()
    assert PAGES.used_bytes == 0


async def test_pages_that_may_have_changed_are_read_ahead_again():
    shards = Shards(["!0"])
    await shards.page("!0", "c40")
    shards.gaps.watcher.reader.tails["!0"].restart(0)
    rounds = shards.rounds
    assert (await shards.page("!0", "c39")).events == [b"39"]
    assert shards.rounds == rounds + 1
    shards.gaps.close()
