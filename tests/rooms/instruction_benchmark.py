"""Instructions that one event costs its room's owner. Unlike times, they repeat on a busy machine.

    python -m tests.rooms.instruction_benchmark bulk|everyday|sends [--profile | --time]

Operations run on a real shard and engine, with six fronts following the room. Decoding their
arguments, encoding each commit and writing it to the engine are counted. Connections, the log,
jobs and sealing are not. It needs Valgrind and gcc, except with an option.
"""

import asyncio
import cProfile
import ctypes
import gc
import os
import pstats
import random
import re
import subprocess
import sys
import tempfile
import time
from functools import partial
from itertools import count, cycle, islice, repeat
from pathlib import Path

from cairn.cluster.commit.records import encode_record
from cairn.cluster.outbox import OutboxSender
from cairn.cluster.settings import Settings
from cairn.cluster.shard.overlay import Overlay
from cairn.cluster.shard.shard import Call, Shard
from cairn.cluster.steady_clocks import SteadyClocks
from cairn.cluster.subscriptions.topics import Audience
from cairn.federation.receive.shard.receiving import receive_events
from cairn.node.assignment import GC_THRESHOLDS
from cairn.node.features import load_features
from cairn.rooms.actions.sending import send_message
from cairn.rooms.views.updates import ROOM
from cairn.runtime import clock
from cairn.storage.engines import open_engine
from tests.rooms.chatter_benchmark import CONTENT, FRONTS, MEMBERS, Chatter, open_the_room
from tests.rooms.room_benchmark import TRANSACTION, crowd
from tests.rooms.room_rig import Branch

WARM_EVENTS, EVENTS = 2500, 1000
TOGGLE = """#include <valgrind/callgrind.h>
void toggle(void) { CALLGRIND_START_INSTRUMENTATION; CALLGRIND_TOGGLE_COLLECT; }"""


class Front:
    is_open, owner = True, None

    def __init__(self):
        self.calls = []

    def notify(self, name, body):
        pass

    def call(self, operation, *arguments):
        self.calls.append((operation, bytes(operation.encode_arguments(arguments, {}))))

    def take_frame(self):
        calls, self.calls = self.calls, []
        return calls


class Owner:
    server_name, shard_count, budget_bytes = "cairn.test", 1, 50 << 30

    def __init__(self, directory):
        self.settings, self.vault, self.granted_shares = Settings({}), self, {}
        self.engine = open_engine("rocksdb", Path(directory), self.budget_bytes)
        self.shard = Shard(self, 0, 1, Overlay(self.engine, b"\0"))
        self.shard.local(OutboxSender).resume(self)
        self.rows = self.record_bytes = 0
        self.steady_clocks = SteadyClocks("")

    def agreed_ms(self):
        return time.time_ns() // 10**6

    def latest_ms(self):
        return (self.agreed_ms(),) * 2

    def has_lease(self):
        return True

    def parity_cost(self):
        return 1.0

    def wants_commit(self, shard):
        pass

    def give_up(self, shard, error):
        raise SystemExit(repr(error))

    async def call(self, *_):
        """Letters to other shards are taken as delivered."""

    async def run(self, works):
        results = []
        for work in works:
            self.shard.start(Call(work, lambda value, error: results.append((value, error))))
        while len(results) < len(works):
            await asyncio.sleep(0)
            batch = self.shard.take_batch()
            self.rows += len(writes := batch.writes)
            self.record_bytes += len(encode_record(writes))
            self.engine.write([(b"\0" + key, writes[key]) for key in sorted(writes)])
            self.shard.committed(batch)
        for _, error in results:
            if error is not None:
                raise error
        return results[0][0]

    def perform(self, operation, arguments):
        return operation.function(self.shard, *operation.decode_arguments(arguments))


def bulk(room, fronts):
    events = crowd(Branch(room), random.Random(1))

    def round():
        fronts[0].call(receive_events, 0, "s.test", list(islice(events, TRANSACTION)))
        return fronts[0].take_frame()

    return round


def everyday(room, fronts):
    chatter = Chatter(room, fronts)
    return lambda: [call for _, calls in chatter.round() for call in calls]


def sends(room, fronts):
    names = map(str, count())

    def round():
        for who in MEMBERS[:10]:
            fields = room.room_id, who, "D", "", next(names), "m.room.message", CONTENT
            fronts[0].call(send_message, *fields)
        return fronts[0].take_frame()

    return round


async def measure(workload, events, counting):
    with tempfile.TemporaryDirectory() as directory:
        owner, fronts = Owner(directory), [Front() for _ in range(FRONTS)]
        room = await owner.run([partial(open_the_room, owner.shard)])
        for front in fronts:
            owner.shard.local(Audience).add(front, (ROOM.name, room.room_id))
        next_round = await owner.run([partial(workload, room, fronts)])
        for amount, toggle in ((WARM_EVENTS, lambda: None), (events, counting)):
            first, owner.rows, owner.record_bytes = room.last_number, 0, 0
            while room.last_number < first + amount:
                works = [partial(owner.perform, *call) for call in next_round()]
                toggle()
                await owner.run(works)
                toggle()
        done = room.last_number - first
        print(f"{done} events, each {owner.rows / done:.1f} rows, {owner.record_bytes // done} B")
        return done


def under_valgrind(name):
    with tempfile.TemporaryDirectory() as directory:
        library = f"{directory}/toggle.so"
        compiler = "gcc", "-shared", "-fPIC", "-x", "c", "-", "-o", library
        subprocess.run(compiler, input=TOGGLE, text=True, check=True)
        options = "--tool=callgrind", "--instr-atstart=no", "--collect-atstart=no"
        command = "valgrind", *options, f"--callgrind-out-file={directory}/out", sys.executable
        arguments = "-m", __spec__.name, name, library
        environment = os.environ | {"PYTHONHASHSEED": "0"}
        run = subprocess.run(
            [*command, *arguments], env=environment, capture_output=True, text=True, check=True
        )
    total = int(re.search(r"Collected : (\d+)", run.stderr)[1])
    print(f"{name}: {total // int(run.stdout.split()[0]):,} instructions.", run.stdout.strip())


def main(name, mode):
    load_features()
    gc.freeze()
    gc.set_threshold(*GC_THRESHOLDS)
    # Time stands still, so that slices are as long under Valgrind as without it.
    running, time.monotonic = clock.monotonic_s, repeat(time.monotonic()).__next__
    for module in list(sys.modules.values()):
        if module.__name__.startswith("cairn.") and vars(module).get("monotonic_s") is running:
            module.monotonic_s = time.monotonic
    workload = {"bulk": bulk, "everyday": everyday, "sends": sends}[name]
    if mode == "--profile":
        profile = cProfile.Profile()
        switches = cycle([profile.enable, profile.disable])
        done = asyncio.run(measure(workload, EVENTS, lambda: next(switches)()))
        rows = sorted(pstats.Stats(profile).stats.items(), key=lambda row: -row[1][2])
        for (path, _, function), (_, calls, own_s, *_) in rows:
            print(f"{own_s / done * 1e6:6.1f} µs {calls / done:5.2f}x {Path(path).stem}.{function}")
    elif mode == "--time":
        times = []
        done = asyncio.run(measure(workload, 10 * EVENTS, lambda: times.append(time.thread_time())))
        print(f"{name}: {(sum(times[1::2]) - sum(times[::2])) / done * 1e6:.1f} µs")
    else:
        asyncio.run(measure(workload, EVENTS, ctypes.CDLL(mode).toggle))


if __name__ == "__main__":
    main(*sys.argv[1:]) if sys.argv[2:] else under_valgrind(sys.argv[1])
