"""Prints the sealed bytes per row and packing rates that docs/developers/storage.md quotes.

Run it with `python -m tests.storage.measure_density`.
"""

import random
import time
from itertools import pairwise

from cairn.cluster.sealed import COLUMNS, ColumnCodec
from cairn.cluster.sealed.blocks import Block
from cairn.cluster.sealed.index import decode_index
from cairn.cluster.sealed.packing import Recipe, pack_rows
from cairn.rooms.packs import EVENTS
from tests.storage.event_samples import Room


def report(name, codec, rows, group_bytes=0, filter_bits=0):
    started = time.process_time()
    packed = pack_rows(Recipe(codec, group_bytes, filter_bits, True, None), rows)
    packed_at = time.process_time()
    offsets = decode_index(packed.data[packed.index_offset :]).offsets
    blocks = [Block(packed.data[a:b], codec) for a, b in pairwise(offsets)]
    assert [value for block in blocks for value in block.values] == [value for _, value in rows]
    pack_us, unpack_us = (
        1e6 * seconds / len(rows)
        for seconds in (packed_at - started, time.process_time() - packed_at)
    )
    raw = sum(len(key) + len(value) for key, value in rows) / len(rows)
    size = len(packed.data) / len(rows)
    print(f"{name:42} {raw:5.0f} B -> {size:6.1f} B  {pack_us:5.1f} us  {unpack_us:5.1f} us")


def main():
    print(f"{'':42} {'row':>7}    {'sealed':>8}  {'pack':>8}  {'unpack':>8}")
    for kind, senders, count in [
        ("membership", 110_000, 100_000),
        *((kind, senders, 10_000) for kind in ("message", "megolm") for senders in (20, 5000)),
    ]:
        values = Room(1, senders).rows(kind, count)
        rows = [(number.to_bytes(9), value) for number, value in enumerate(values)]
        report(f"{kind}, {senders} senders", EVENTS, rows, group_bytes=4)
        report("  the same, only compressed", ColumnCodec(256, 1 << 20), rows[-10_000:], 4)
    rng = random.Random(1)
    rooms = rng.choices(range(140), [1 / n for n in range(1, 141)], k=500_000)
    counters = [iter(range(1 << 20)) for _ in range(140)]
    places = [room.to_bytes(4) + next(counters[room]).to_bytes(5) for room in rooms]
    anchors = sorted((rng.randbytes(10), place) for place in places)
    report("anchors", COLUMNS, anchors, filter_bits=12)
    metadata = [(place, place + (int.from_bytes(place) // 7).to_bytes(8)) for place in places]
    report("rising counters", COLUMNS, sorted(metadata), group_bytes=4)


if __name__ == "__main__":
    main()
