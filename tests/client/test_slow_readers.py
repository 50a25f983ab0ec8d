"""Readers who fall behind, and fill their limited syncs a page at a time while the room changes.

Between any two of their requests there may be forks, gaps, late ancestors, a cut or a fault.
"""

import asyncio
import random
from dataclasses import dataclass, field
from functools import partial

import pytest

from sim.remote.federation import Federation
from sim.target import Target
from tests.client.readers import COMPACTED, Member, room_filter, section
from tests.federation.scenes import Scene, crash
from tests.move.moving_rig import start_pair
from tests.rigs.waiting import eventually

GAPS = "coop.kettleworth.gaps"
WITHHOLDING = {"backfill", "get_missing_events", "event"}


def ids_of(events):
    return [event["event_id"] for event in events if not event["event_id"].startswith("$notice")]


class World:
    """The room's whole graph, and the step at which the server learned of each event."""

    def __init__(self, server, scene, rng):
        self.server, self.scene, self.rng = server, scene, rng
        self.step = 0
        self.learned = {}
        self.late = []
        self.first_depth = 1 + max(event.depth for event in scene.room.tips.values())
        scene.peer.refused = set(WITHHOLDING)

    def parents(self, event_id):
        events = self.scene.room.events
        known = (events[parent] for parent in events[event_id].parents if parent in events)
        return [parent.id for parent in known if parent.depth >= self.first_depth]

    def ancestors(self, event_ids, through=lambda _: True):
        found, pending = set(), list(event_ids)
        while pending:
            new = {parent for parent in self.parents(pending.pop()) if through(parent)} - found
            found |= new
            pending += new
        return found

    def known_ancestors(self, event_id, step):
        def is_known(each):
            return self.learned.get(each, step + 1) <= step

        return self.ancestors([event_id], is_known) if is_known(event_id) else set()

    def make(self, count):
        made = []
        for _ in range(count):
            recent = [*self.scene.room.events.values()][-5:]
            recent = [event for event in recent if event.depth >= self.first_depth]
            is_fork = recent and self.rng.random() < 0.2
            made.append(self.scene.say(self.step, [self.rng.choice(recent)] if is_fork else None))
        return made

    async def deliver(self, events):
        for event in events:
            assert await self.scene.link.send([event]) == {}
            await eventually(lambda event=event: self.is_judged(event.id))
            self.learned.setdefault(event.id, self.step)

    async def is_judged(self, event_id):
        reply = await self.scene.alice.read(self.scene.room.id, "event", event_id)
        return reply.status == 200 or COMPACTED in reply.json()

    async def speak(self):
        await self.deliver(self.make(self.rng.randint(1, 6)))

    async def speak_here(self):
        self.learned[(await self.scene.alice_says(self.step)).id] = self.step

    async def leave_a_gap(self):
        *withheld, last = self.make(self.rng.randint(2, 6))
        self.late += withheld
        await self.deliver([last])

    async def send_late(self):
        self.late = [event for event in self.late if event.id not in self.learned]
        if self.rng.random() < 0.2:
            self.rng.shuffle(self.late)
        await self.deliver(self.late[: self.rng.randint(1, 2)])

    async def pass_through_the_inbox(self, fault=None):
        last = self.make(self.rng.randint(2, 6))[-1]
        if fault:
            self.scene.peer.refused |= {"state", "state_ids"}
            await self.scene.link.send([last])
            self.server = await asyncio.to_thread(fault, self.server) or self.server
        self.scene.peer.refused = {"state", "state_ids"}
        await self.deliver([last])
        for fetched in self.ancestors([last.id], lambda each: each not in self.learned):
            # After a long fault the last was shown past its gap, so that proves no fetch.
            await eventually(partial(self.is_judged, fetched), 120)
            self.learned[fetched] = self.step
        self.scene.peer.refused = set(WITHHOLDING)

    async def cut(self):
        keep, room_id = str(self.rng.choice((0, 2, 8, 20))), self.scene.room.id
        await asyncio.to_thread(
            self.server.run, "compact", "--room", room_id, "--keep-newest", keep
        )

    async def history(self):
        events = await self.scene.alice.history(self.scene.room.id)
        return [event_id for event_id in ids_of(events) if event_id in self.learned]


@dataclass
class Segment:
    """One sync's timeline, with the pages so far that fill the gap before it."""

    events: list[str]
    since: str
    start: str | None


@dataclass
class Reader:
    world: World
    member: Member
    limit: int
    segments: list[Segment] = field(default_factory=list)
    shown: dict[str, int] = field(default_factory=dict)
    excused: set[str] = field(default_factory=set)
    has_lost_a_reply: bool = False

    async def act(self):
        rng, unfilled = self.world.rng, [each for each in self.segments if each.start]
        if unfilled and not self.has_lost_a_reply and rng.random() < 0.4:
            await self.page(rng.choice(unfilled))
        else:
            await self.sync(is_lost=rng.random() < 0.15)

    async def sync(self, is_lost=False):
        since, self.has_lost_a_reply = self.member.since, is_lost
        reply = await self.member.now(room_filter(timeline={"limit": self.limit}))
        if is_lost:
            self.member.since = since
        elif room := section(reply, self.world.scene.room.id):
            timeline = room["timeline"]
            start = timeline["prev_batch"] if timeline["limited"] else None
            self.segments.append(Segment(self.take(timeline["events"]), since, start))

    async def page(self, segment):
        world, limit = self.world, self.world.rng.choice((1, 2, 50))
        query = {"dir": "b", "from_": segment.start, "to": segment.since, "limit": limit}
        page = (await self.member.read(world.scene.room.id, "messages", **query)).ok()
        segment.events[:0], segment.start = self.take(page["chunk"][::-1]), page.get("end")
        reasons = {gap["reason"] for gap in page.get(GAPS, ())}
        assert ("compacted" in reasons) == (COMPACTED in page)
        if "compacted" in reasons:
            self.excuse(world.learned.keys() - set(await world.history()))
        if "missing" in reasons:
            cited = {parent for child in world.learned for parent in world.parents(child)}
            self.excuse(cited - world.learned.keys())

    def excuse(self, event_ids):
        """A mark stands for what is gone, and for whatever may yet be moved in among it."""
        self.excused |= event_ids | self.world.ancestors(event_ids)

    def take(self, events):
        event_ids = [each for each in ids_of(events) if each in self.world.learned]
        for event_id in event_ids:
            assert event_id not in self.shown, "shown twice"
            self.shown[event_id] = self.world.step
        return event_ids

    async def finish(self):
        await self.sync()
        for segment in self.segments:
            while segment.start:
                await self.page(segment)
        due = self.world.learned.keys() | self.world.ancestors(self.world.learned)
        assert due - self.shown.keys() <= self.excused, "an unmarked gap"
        self.check_order([each for segment in self.segments for each in segment.events])

    def check_order(self, order):
        """An event may follow a descendant only through a link that came after it was shown."""
        world = self.world
        lineage = {each: world.known_ancestors(each, world.step) for each in order}
        for index, event_id in enumerate(order):
            heirs = {each for each in order[:index] if event_id in lineage[each]}
            step = self.shown[event_id]
            new = {each for each in heirs if event_id not in world.known_ancestors(each, step)}
            assert heirs <= new.union(*(lineage[each] for each in new)), "after a descendant"


async def play(server, peers, enrol, seed, faults=()):
    rng = random.Random(seed)
    scene = await Scene.set(await enrol(server, "ada"), peers)
    members = [await enrol(server, "reader") for _ in range(4)]
    for member in members:
        await member.join(scene.room.id)
    await scene.alice_says("hello")
    world = World(server, scene, rng)
    readers = [Reader(world, member, rng.choice((1, 3, 100))) for member in members]
    for member in members:
        await member.now()
    changes = [world.speak, world.speak_here, world.leave_a_gap, world.pass_through_the_inbox]
    changes += [world.send_late] * 4
    cuts = rng.sample(range(10, 60), 2)
    faults = dict(zip(rng.sample(range(10, 60), len(faults)), faults, strict=True))
    for world.step in range(60):
        if world.step in faults:
            await world.pass_through_the_inbox(faults[world.step])
        await (world.cut if world.step in cuts else rng.choice(changes))()
        for reader, eagerness in zip(readers, (1.0, 0.7, 0.3, 0.08), strict=True):
            if rng.random() < eagerness:
                await reader.act()
    for reader in readers:
        await reader.finish()
    history = await world.history()
    assert len(history) == len(set(history))
    for index, event_id in enumerate(history):
        assert world.known_ancestors(event_id, world.step).isdisjoint(history[index:])


@pytest.mark.parametrize("seed", range(4))
async def test_slow_readers_get_each_event_once_and_in_order_or_a_mark(cairn, peers, enrol, seed):
    await play(cairn, peers, enrol, seed)


def fail_over(server):
    """Each node in turn, so that the room's owner is among them."""
    for node in server.nodes():
        server.kill(node)
        server.restart(node)
        server.wait_ready()


@pytest.mark.parametrize(("nodes", "fault"), [(1, crash), (3, fail_over)])
async def test_they_do_so_through_faults(start_cairn, authority, enrol, nodes, fault):
    server = start_cairn(nodes=nodes, settings={"up.restart_nodes": "false"})
    with Federation(authority.issue(), Target.of(server)) as peers:
        await play(server, peers, enrol, seed=nodes, faults=[fault] * 2)


async def test_they_do_so_through_a_move(start_cairn, authority, enrol):
    old, new = await start_pair(start_cairn, new={"engine": "sqlite"})

    def move(_):
        old.run("move", "start", "--to", str(new.data))
        old.run("move", "cutover")
        return new

    with Federation(authority.issue(), Target.of(old)) as peers:
        await play(old, peers, enrol, seed=5, faults=[move])
