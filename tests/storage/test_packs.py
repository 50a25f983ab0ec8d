import json
import random
from pathlib import Path

import pytest

from cairn.cluster.sealed import COLUMNS
from cairn.cluster.sealed.blocks import Block, encode_block
from cairn.cluster.sealed.columns import CorruptBlock
from cairn.cluster.sealed.index import decode_index
from cairn.cluster.sealed.packing import Recipe, pack_rows
from cairn.protocol.canonical import encode_plain
from cairn.protocol.redaction import redact
from cairn.protocol.versions import ROOM_VERSIONS
from cairn.rooms.packs import EVENTS
from tests.storage.event_samples import KINDS, Room, row_of

ODDITIES = [None, True, 0, -1, 2**53 - 1, 1.5, "", "é\u2028😀", "AAAA", "AAA=", "$x", [], [[]], {}]
ODDITIES += ["A" * 43, "$" + "A" * 43, ["$" + "A" * 43] * 2, ["A" * 43], {"sha256": "A" * 43}]


@pytest.fixture(autouse=True)
def never_falls_back_for_a_whole_pack(caplog):
    yield
    assert not caplog.get_records("call")


def round_trip(values):
    data = EVENTS.encode(values)
    assert EVENTS.decode(data, len(values)) == values
    return len(data) / max(len(values), 1)


@pytest.mark.parametrize("version", ["6", "10", "12"])
@pytest.mark.parametrize(("kind", "most"), [("membership", 107), ("message", 122), ("megolm", 402)])
def test_usual_events_are_dense(kind, most, version):
    room = Room(0, 10_000 if kind == "membership" else 30, version)
    assert round_trip(room.rows(kind, 256)) < most


def test_unsigned_and_redacted_events_are_packed_too():
    room = Room(0, 30)
    events = [room.event("message") for _ in range(256)]
    assert round_trip([row_of(event | {"signatures": {}}) for event in events]) < 50
    assert round_trip([row_of(redact(event, ROOM_VERSIONS["12"])) for event in events]) < 112


@pytest.mark.parametrize("seed", range(20))
def test_any_shape_survives(seed):
    rng, room, values = random.Random(seed), Room(seed, 5), []
    for _ in range(200):
        pdu = room.event(rng.choice(KINDS))
        usual = row_of(pdu)
        target = rng.choice([pdu, pdu, pdu["content"], pdu["signatures"], pdu["hashes"]])
        field = rng.choice([*target, "origin", "state_key", "ciphertext", "unsigned"])
        if rng.random() < 0.2:
            target.pop(field, None)
        else:
            target[field] = rng.choice(ODDITIES)
        has_id = isinstance(pdu.get("type"), str) and isinstance(pdu.get("content"), dict)
        odd = row_of(pdu) if has_id else usual[:46] + encode_plain(pdu)
        others = [
            b"",
            usual,
            usual + b" ",
            b"[]",
            b"\14\0" + b"[" * 5000,
            usual[46:],
            rng.randbytes(9),
        ]
        values += [odd, *rng.sample(others, rng.randrange(2))]
    round_trip(values)
    round_trip([])


def test_a_pack_of_an_earlier_build_still_unpacks():
    """Unpacking checks a checksum, so this fails if redaction or canonical JSON drifts."""
    data = Path(__file__).with_name("pack-format-1.bin").read_bytes()
    kinds = [json.loads(value[46:])["type"] for value in EVENTS.decode(data, 12)]
    assert kinds == ["m.room.member", "m.room.message", "m.room.encrypted"] * 4


@pytest.mark.parametrize("seed", range(40))
def test_columns_of_any_widths_survive(seed):
    rng = random.Random(seed)
    widths = rng.sample([0, 1, 2, 9, 37, 200], rng.randint(1, 3))
    strings = [
        rng.choice([rng.randbytes(width), (number % 256**width).to_bytes(width)])
        for number, width in enumerate(rng.choices(widths, k=rng.choice([0, 1, 20, 500])))
    ]
    assert COLUMNS.decode(COLUMNS.encode(strings), len(strings)) == strings


def mutations(data, rng, count):
    for _ in range(count):
        mutant = bytearray(data)
        for _ in range(rng.randint(1, 3)):
            at = rng.randrange(len(mutant))
            mutant[at : at + rng.choice([1, 1, 1, 4])] = rng.randbytes(rng.choice([1, 1, 1, 0, 3]))
        yield bytes(mutant)


@pytest.mark.parametrize("codec", [COLUMNS, EVENTS], ids=["columns", "events"])
def test_decoders_refuse_damage_with_one_error(codec):
    rng, room = random.Random(0), Room(0, 3)
    if codec is EVENTS:
        values = [row for kind in KINDS for row in room.rows(kind, 2)] + [b"other", None]
    else:
        values = [number.to_bytes(2 + number % 2) for number in range(200)] + [None]
    entries = [(number.to_bytes(4), value) for number, value in enumerate(values)]
    refusals = 0
    for mutant in mutations(encode_block(entries, codec), rng, 4000):
        try:
            found = Block(mutant, codec).values
        except CorruptBlock:
            refusals += 1
        else:
            assert codec is COLUMNS or [v for v in found if v] == values[:-1]
    assert refusals > 2000
    packed = pack_rows(Recipe(codec, 1, 12, False, None), entries)
    for mutant in mutations(packed.data[packed.index_offset :], rng, 1000):
        try:
            decode_index(mutant)
        except CorruptBlock:
            refusals = 0
    assert refusals == 0


@pytest.mark.parametrize("spoil", [lambda row: row + b" ", lambda row: row[:9] + b"!" + row[10:]])
def test_a_wrong_id_or_spelling_costs_only_its_own_event(spoil):
    rows = Room(0, 30).rows("message", 256)
    rows[100] = spoil(rows[100])
    assert round_trip(rows) < 125
