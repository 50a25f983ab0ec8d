"""The native copying and counting of rounds, whatever becomes of their messages."""

import random
import struct

import msgspec
import pytest

from cairn.native.ledger import Intake
from cairn.storage.ledger_files import Entry, decode_entries
from tests.storage.test_ledger_intake import mangled

ROUND, APPEND, SYNCED, LANDED = range(16, 20)
WORKER = 77
BOOTS = {node: 2**63 + node for node in (1, 2, 3, 2**64 - 5 >> 2)}


def request(name, needed=3, shards=(0, 1)):
    entries = [Entry(shard, 1, name, 0, b"record") for shard in shards]
    targets = b"".join(struct.pack("<QQ", *each) for each in BOOTS.items())
    head = struct.pack("<QBB", name, needed, len(BOOTS))
    return ROUND, 0, WORKER, 0, head + targets + msgspec.msgpack.encode(entries)


def sync(intake):
    entries = decode_entries(intake.begin() or b"\x90")
    intake.finish()
    return entries


@pytest.mark.parametrize("seed", range(4))
def test_a_round_lands_only_once_enough_different_ledgers_have_synced_or_fenced_it(seed):
    rng, landed = random.Random(seed), 0
    for _ in range(150):
        intakes = {node: Intake(boot) for node, boot in BOOTS.items()}
        disks, begun = {node: set() for node in BOOTS}, {node: [] for node in BOOTS}
        origin, flying, told = Intake(0), [], set()
        for name in range(400):
            node, step = rng.choice(list(BOOTS)), rng.choices("rmbfxgo", [9, 200, 40, 40, 1, 1, 1])
            intake, sent = intakes[node], []
            if step == ["r"]:
                flying += origin.step(*request(name))
            elif step == ["m"] and flying:
                kind, node, *rest = message = rng.choice(flying)
                if rng.random() < 0.8:
                    flying.remove(message)
                if kind == APPEND:
                    sent = intakes[node].step(kind, 0, *rest)
                for _, _, process, _, news in origin.step(*message) if kind == SYNCED else ():
                    (done,), fenced = struct.unpack_from("<Q", news), news[8:]
                    assert process == WORKER and done not in told and set(fenced) <= {1}
                    for shard in {0, 1} - set(fenced):
                        assert sum((shard, done) in disk for disk in disks.values()) >= 3
                    told.add(done)
            elif step == ["b"]:
                begun[node] = decode_entries(intake.begin() or b"\x90")
            elif step == ["f"]:
                intake.finish()
                disks[node] |= {(each.shard, each.sequence) for each in begun[node]}
                sent = intake.step()
            elif step == ["x"]:
                intake.abandon(5)
                begun[node] = []
            elif step == ["g"]:
                intake.fence(1, 1)
            elif step == ["o"]:
                origin = Intake(0)  # It restarts, and uses the same numbers again.
            flying += [(kind, node, *rest) for kind, _, *rest in sent]
        landed += len(told)
    assert landed > 500


def test_a_crowded_ledger_takes_no_round_and_an_answer_of_another_node_or_boot_does_not_count():
    origin, intake = Intake(0), Intake(BOOTS[1])
    (kind, _, *append), *_ = origin.step(*request(9, needed=1))
    intake.set_crowded(True)
    assert (intake.step(kind, 0, *append), sync(intake), intake.step()) == ([], [], [])
    intake.set_crowded(False)
    assert (intake.step(kind, 0, *append), len(sync(intake))) == ([], 2)
    ((kind, _, process, number, body),) = intake.step()
    assert origin.step(kind, 2, process, number, body) == []
    assert origin.step(kind, 1, process, number, body[:8] + bytes(8)) == []
    assert origin.step(kind, 1, process, number, body) == [(LANDED, 0, WORKER, 0, body[:8])]


@pytest.mark.parametrize("seed", range(2))
def test_mangled_messages_leave_a_ledger_whole(seed):
    rng, intake, kinds = random.Random(seed), Intake(BOOTS[1]), set()
    known = []
    for name in range(20_000):
        kind, node, process, number, body = rng.choice([request(name, needed=1), *known[-12:]])
        if rng.random() < 0.5:
            body = mangled(rng, body) + rng.randbytes(rng.choice([0, 0, 0, 600]))
        if rng.random() < 0.1:
            kind, number = rng.randrange(14, 22), rng.getrandbits(32)
        known += intake.step(kind, node, process, number, body)
        sync(intake)
        kinds |= {each[0] for each in known[-4:]}
    assert kinds == {APPEND, SYNCED, LANDED}
