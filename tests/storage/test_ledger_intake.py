"""The native gate to a ledger, against MessagePack's own decoder and a model of its rules."""

import random

import msgspec
import pytest

from cairn.cluster.directory import MAX_SHARDS
from cairn.native.ledger import Intake
from cairn.storage.ledger_files import Entry, decode_entries

BOOT = 2**64 - 7
encode = msgspec.msgpack.encode


def random_entries(rng, shards=(0, 1, 127, 128, MAX_SHARDS - 1)):
    def number():
        return rng.getrandbits(rng.choice([3, 8, 16, 32, 64]))

    sizes = rng.choices([0, 5, 255, 256, 65536], [9, 30, 2, 2, 0.2], k=rng.choice([0, 1, 2, 17]))
    return [
        Entry(rng.choice(shards), rng.randrange(4), number(), number(), rng.randbytes(size))
        for size in sizes
    ]


def mangled(rng, data):
    data = bytearray(data)
    for _ in range(rng.randint(1, 3)):
        at = rng.randrange(min(len(data), rng.choice([8, 40, 10**6])) + 1)
        telling = rng.choice([0x90, 0x95, 0xC4, 0xC6, 0xCF, 0xD3, 0xDD, 0xFF, rng.randrange(256)])
        data[at : at + rng.choice([0, 1, 1, 4, 10**6])] = bytes(
            [telling] * rng.choice([0, 1, 1, 5])
        )
    return bytes(data)


@pytest.mark.parametrize("seed", range(4))
def test_a_mangled_list_is_taken_as_the_decoder_reads_it_or_not_at_all(seed):
    rng, taken, refused = random.Random(seed), 0, 0
    for _ in range(5000):
        intake, first = Intake(BOOT), random_entries(rng)
        assert intake.append(BOOT, encode(first)) == b""
        data = mangled(rng, encode(random_entries(rng)))
        try:
            intake.append(BOOT, data)
        except ValueError:
            refused += 1
        else:
            taken, first = taken + 1, first + decode_entries(data)
        assert decode_entries(intake.begin() or encode([])) == first
    assert min(taken, refused) > 200


@pytest.mark.parametrize("seed", range(4))
def test_it_holds_exactly_what_passed_its_boot_and_fences_and_is_not_yet_synced(seed):
    rng = random.Random(seed)
    for _ in range(100):
        intake, boot, least, held, begun = Intake(BOOT), BOOT, {}, [], 0
        for step in rng.choices("aaaafbbddsx", k=40):
            if step == "a":
                entries, given = random_entries(rng), rng.choice([boot, boot, BOOT])
                passed = [each for each in entries if each.epoch >= least.get(each.shard, 0)]
                fenced = intake.append(given, encode(entries))
                assert (fenced is None) == (given != boot)
                if fenced is not None:
                    assert sorted(fenced) == sorted({e.shard for e in entries if e not in passed})
                    held += passed
            elif step == "f":
                shard, epoch = rng.choice([0, MAX_SHARDS - 1]), rng.randrange(3)
                least[shard] = max(least.get(shard, 0), epoch + 1)
                assert decode_entries(intake.fence(shard, epoch)) == held
            elif step == "b":
                assert decode_entries(intake.begin() or encode([])) == held
                begun = len(held)
            elif step == "d":
                intake.finish()
                held, begun = held[begun:], 0
            elif step == "s":
                intake.set_boot(boot := rng.getrandbits(64))
            else:
                intake.abandon(boot := rng.getrandbits(64))
                held, begun = [], 0
            assert intake.boot() == boot
