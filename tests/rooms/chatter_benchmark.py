"""What `everyday` in one room costs its owner: `python -m tests.rooms.chatter_benchmark [EVENTS]`.

Fronts' frames are made between rounds, off the clock, and go to the worker's real connections.
A round holds what one commit does at 2,000 events/s: four transactions with their receipts,
and some local sends, receipts and typing. One parent in a hundred comes 60 ms late, so that most
remote events wait in the inbox. The time is that of the event loop's thread.
"""

import asyncio
import gc
import random
import sys
import tempfile
import time
from collections import deque
from contextlib import contextmanager
from itertools import count

from cairn.cluster.subscriptions.audience import Audience
from cairn.federation.fetch.shard.gaps import Step, stash
from cairn.federation.receive.shard.receiving import receive_events
from cairn.net.rpc.connection import Connection, pack
from cairn.node.assignment import GC_THRESHOLDS
from cairn.node.features import load_features
from cairn.rooms.actions.sending import send_message
from cairn.rooms.ephemeral.receipts import add_receipt
from cairn.rooms.ephemeral.typists import set_typing
from cairn.rooms.inbox.backlog import FIRST_STRIDE
from cairn.rooms.views.updates import ROOM, Receipt
from tests.rigs.local import LocalCluster
from tests.rooms.room_rig import ADA, Branch, new_room

FRONTS, SERVERS, TRANSACTIONS = 6, 8, 4
WITHHELD_SHARE, FETCH_ROUNDS, DELIVERY_ROUNDS = 0.01, 8, 40
MEMBERS = [f"@member{number}:cairn.test" for number in range(20)]
TEXT = "Some words of the usual length. " * 3
CONTENT = b'{"body":"%b","msgtype":"m.text"}' % TEXT.encode()


class Wire:
    """A front's transport and the owner's, with nothing between them."""

    def __init__(self, handlers):
        self.front, self.owner, self.frames = Connection({}), Connection(handlers), []
        self.refusals = []
        self.owner.refuse = lambda _, error: self.refusals.append(error)
        self.front.connection_made(self)
        self.owner.connection_made(self)

    def write(self, frame):
        self.frames.append(frame)

    def is_closing(self):
        return False

    def get_write_buffer_size(self):
        return 0

    def call(self, operation, *arguments):
        body = pack((0, b"", operation.encode_arguments(arguments, {})))
        self.front._send(0, 1, operation.name, body)

    def take_frame(self):
        if self.refusals:
            raise self.refusals[0]
        self.frames.clear()
        self.front._flush()
        return b"".join(self.frames)


class Chatter:
    def __init__(self, room, wires):
        self.room, self.wires, self.chance = room, wires, random.Random(1)
        self.branch, self.numbers = Branch(room), count()
        self.present = [[] for _ in range(SERVERS)]
        self.tips = room.extremities
        self.withheld = deque([[] for _ in range(FETCH_ROUNDS)])
        self.delivered = deque([self.tips[0]], DELIVERY_ROUNDS)

    def round(self):
        """Each transaction builds on those of the last round, and on an older event of ours."""
        chance, room_id, tips = self.chance, self.room.room_id, self.tips
        self.delivered.append(self.room.head.own_tip.event_id)
        self.withheld.append([])
        self.tips = []
        for origin, event in self.withheld.popleft():
            step = Step(FIRST_STRIDE, False)
            self.wires[0].call(stash, room_id, origin, [event], [event.event_id], step)
        for server in chance.sample(range(SERVERS), TRANSACTIONS):
            self.branch.parents = tips + [self.delivered[0]] * (chance.random() < 0.1)
            events = [self._remote(server) for _ in range(chance.randint(2, 3))]
            self.tips.append(events[-1].event_id)
            if chance.random() < WITHHELD_SHARE * len(events):
                self.withheld[-1].append((f"s{server}.test", events.pop(0)))
            readers = chance.choices(self.present[server], k=len(events) + 1)
            receipts = {room_id: [Receipt(0, who, "m.read", "", tips[0], 1) for who in readers]}
            chance.choice(self.wires).call(receive_events, 0, f"s{server}.test", events, receipts)
        for _ in range(chance.randint(3, 4)):
            wire, who, name = chance.choice(self.wires), chance.choice(MEMBERS), next(self.numbers)
            wire.call(send_message, room_id, who, "D", "", str(name), "m.room.message", CONTENT)
            if chance.random() < 0.5:
                wire.call(add_receipt, room_id, who, "m.read", self.delivered[-1], "")
            else:
                wire.call(set_typing, room_id, who, chance.choice([0, 30_000]))
        return [(wire.owner, wire.take_frame()) for wire in self.wires]

    def _remote(self, server):
        users, dice, chance = self.present[server], self.chance.random(), self.chance
        if dice < 0.17 or len(users) < 2:
            users.append(f"@guest{next(self.numbers)}:s{server}.test")
            return self.branch.member(users[-1], displayname="A guest")
        if dice < 0.28:
            return self.branch.member(users.pop(chance.randrange(len(users))), "leave")
        if dice < 0.33:
            return self.branch.member(chance.choice(users), displayname=f"Name {dice:.6f}")
        return self.branch.say(chance.choice(users), TEXT)


def open_the_room(shard):
    room = new_room(shard)
    with room.writing():
        room.send(ADA, "m.room.name", {"name": "Busy"}, "")
        for who in MEMBERS:
            room.send(who, "m.room.member", {"membership": "join"}, who)
    return room


async def start(local):
    room, shard = await local.on_shard(0, open_the_room), await local.shard(0)
    wires = [Wire(local.running["w0"].server.handlers) for _ in range(FRONTS)]
    for wire in wires:
        shard.local(Audience).add(wire.owner, (ROOM.name, room.room_id))
    return await shard.run(lambda: Chatter(room, wires))


async def run(chatter, events, clock):
    room, first = chatter.room, chatter.room.last_number
    while room.last_number < first + events:
        frames = chatter.round()
        with clock():
            for connection, frame in frames:
                connection.data_received(frame)
            await room.shard.run(lambda: None)
    return room.last_number - first


async def main(events):
    spent_s = []

    @contextmanager
    def clock():
        started = time.thread_time()
        yield
        spent_s.append(time.thread_time() - started)

    with tempfile.TemporaryDirectory() as directory:
        async with LocalCluster(directory, shards=1, budget=50 << 30) as local:
            stored = await run(await start(local), events, clock)
    print(f"{sum(spent_s) / stored * 1e6:.1f} µs of CPU for each of {stored} events")


if __name__ == "__main__":
    load_features()
    gc.freeze()
    gc.set_threshold(*GC_THRESHOLDS)
    asyncio.run(main(int(sys.argv[1]) if sys.argv[1:] else 50_000))
