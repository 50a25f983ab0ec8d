"""What RocksDB's own threads cost as an engine ages, under rows like those of `bulk`.

    python -m tests.storage.measure_compaction [MINUTES]

It plays a worker with eight copies of shards, at 10,000 events/s over twelve machines. Time is
simulated: each second's rows are written once the threads have caught up.
"""

import os
import random
import sys
import tempfile
import time
from pathlib import Path

from cairn.cluster.sealed.policy import MAX_HOT_WRITES
from cairn.storage.engine import prefix_end
from cairn.storage.engines import open_engine

SHARDS, EVENTS_A_SECOND, ROOMS, HOT_BYTES = 8, 208, 187, 16 << 20
ANCHORS, RECORDS, MESSAGES, AUTH_EVENTS, NODES, CURRENT, GISTS, OUTBOX = range(23, 31)
WEIGHTS = [1 / rank for rank in range(1, ROOMS + 1)]


class Copy:
    def __init__(self, index):
        self.prefix, self.chance, self.number = bytes([index]), random.Random(index), 0
        self.hot = {table: [] for table in (ANCHORS, RECORDS, MESSAGES, AUTH_EVENTS, NODES)}
        self.hot_bytes = dict.fromkeys(self.hot, 0)
        self.hot_bytes[MESSAGES] = index * HOT_BYTES // SHARDS
        self.queued = []

    def second(self):
        rows, noise = [(key, None) for key in self.queued], self.chance.randbytes
        self.queued = []

        def put(table, key, value):
            rows.append((key := b"%b%c%b" % (self.prefix, table, key), value))
            if table in self.hot:
                self.hot[table].append(key)
                self.hot_bytes[table] += len(key) + len(value)
            elif table == OUTBOX:
                self.queued.append(key)

        for room in self.chance.choices(range(ROOMS), WEIGHTS, k=EVENTS_A_SECOND):
            self.number += 1
            key, body = room.to_bytes(4) + self.number.to_bytes(8), noise(350) + bytes(350)
            put(ANCHORS, noise(10), key[2:])
            put(RECORDS, key, key[4:] * 5)
            put(MESSAGES if self.number % 6 else AUTH_EVENTS, key, body)
            if not self.number % 6:
                member = key[:4] + b"@user%x:remote.example" % self.chance.getrandbits(20)
                put(NODES, key, member + key)
                put(CURRENT, member, key + noise(40))
                put(GISTS, member, noise(90) + member * 4)
                put(OUTBOX, key[4:], member)
        return sorted(rows, key=lambda row: row[0])

    def due_table(self):
        if sum(self.hot_bytes.values()) > HOT_BYTES:
            return max(self.hot, key=self.hot_bytes.get)
        return next((t for t, keys in self.hot.items() if len(keys) > MAX_HOT_WRITES), None)


def main(minutes):
    with tempfile.TemporaryDirectory() as directory:
        engine = open_engine("rocksdb", Path(directory), 1 << 30)
        copies, scanning_s, longest_s, before_s = list(map(Copy, range(SHARDS))), 0.0, 0.0, 0.0

        def scan(stem, limit):
            nonlocal scanning_s, longest_s
            began = time.thread_time()
            engine.scan(stem, prefix_end(stem), limit)
            scanning_s += (took_s := time.thread_time() - began)
            longest_s = max(longest_s, took_s)

        for second in range(1, 60 * minutes + 1):
            for copy in copies:
                engine.write(copy.second())
                scan(copy.prefix + bytes([OUTBOX]), 256)
                for room in copy.chance.choices(range(ROOMS), k=3):
                    scan(copy.prefix + bytes([MESSAGES]) + room.to_bytes(4), 256)
                if table := copy.due_table():
                    scan(copy.prefix + bytes([table]), 256)
                    engine.write((key, None) for key in sorted(copy.hot[table]))
                    copy.hot[table], copy.hot_bytes[table] = [], 0
            while any(engine._figure(f"num-running-{job}") for job in ("compactions", "flushes")):
                time.sleep(0.005)
            if not second % 300:
                threads_s = sum(os.times()[:2]) - time.thread_time()
                size = engine._figure("total-sst-files-size") >> 20
                print(
                    f"minute {second // 60}: threads {(threads_s - before_s) / 3:.1f}% of a core, "
                    f"scans {scanning_s / 3:.2f}%, longest {longest_s * 1000:.0f} ms, {size} MB",
                    flush=True,
                )
                scanning_s, longest_s, before_s = 0.0, 0.0, threads_s
        engine.close()


if __name__ == "__main__":
    main(int(sys.argv[1]) if sys.argv[1:] else 20)
