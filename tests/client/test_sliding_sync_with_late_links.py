"""A reader of sliding sync, when events arrive ahead of the links that order them."""

import random

from sim.remote.history import HISTORY_ENDPOINTS
from tests.client.test_sliding_sync import Connection
from tests.client.test_slow_readers import Reader, Segment, World, ids_of
from tests.federation.scenes import Scene


def connect(member, room_id, limit):
    wanted = {"timeline_limit": limit, "required_state": []}
    return Connection(member, room_subscriptions={room_id: wanted})


class SlidingReader(Reader):
    """It fills a gap from `prev_batch` back to its previous `pos`."""

    async def start(self):
        self.connection = connect(self.member, self.world.scene.room.id, self.limit)
        await self.connection.next()
        return self

    async def sync(self, is_lost=False):
        since, self.has_lost_a_reply = self.connection.pos, is_lost
        room = (await self.connection.next())["rooms"].get(self.world.scene.room.id)
        if is_lost:
            self.connection.pos = since
        elif room:
            start = room["prev_batch"] if room.get("limited") else None
            self.segments.append(Segment(self.take(room["timeline"]), since, start))


async def play_an_order(server, ada, readers, peers, seed):
    rng, scene = random.Random(seed), await Scene.set(ada, peers)
    for member in readers:
        await member.join(scene.room.id)
    await scene.alice_says("hello")
    world = World(server, scene, rng)
    readers = [await SlidingReader(world, each, rng.choice((1, 3, 20))).start() for each in readers]
    rng.shuffle(events := world.make(rng.randint(3, 7)))
    for world.step, event in enumerate(events[rng.randint(0, 1) :]):
        await world.deliver([event])
        for reader, eagerness in zip(readers, (1.0, 0.4), strict=True):
            if rng.random() < eagerness:
                await reader.act()
    for reader in readers:
        await reader.finish()


async def test_in_any_order_it_gets_each_event_once_or_a_mark(cairn, ada, bob, eve, peers):
    for seed in range(10):
        await play_an_order(cairn, ada, [bob, eve], peers, seed)


async def test_a_page_with_no_end_repeats_what_a_late_link_has_reordered(ada, peers):
    """First <- link <- last arrive as last, first, link."""

    async def page(**more):
        query = {"dir": "b", "limit": 100, "from": news["prev_batch"], **more}
        return ids_of((await ada.read(scene.room.id, "messages", **query)).ok()["chunk"])

    scene = await Scene.set(ada, peers)
    await (connection := connect(ada, scene.room.id, 1)).next()
    first, link, last = (scene.say(body) for body in ("first", "link", "last"))
    scene.peer.refused |= HISTORY_ENDPOINTS
    for events in [last], [first], [link, scene.say("final")]:
        assert await scene.link.send(events) == {}
        await ada.wait_for_event(scene.room.id, events[-1].id)
        since, news = connection.pos, (await connection.next())["rooms"][scene.room.id]
        assert ids_of(news["timeline"]) == [events[-1].id]
        assert news["limited"] or events == [first]
    assert (await page())[:3] == [last.id, link.id, first.id]
    assert await page(to=since) == [], "The link went into the gap that was marked before the last"
