"""However many download at once, a front reads and holds only so much."""

import asyncio
import random
from functools import cache
from types import SimpleNamespace

import pytest

from cairn.cluster.site import Site
from cairn.runtime.parties import act_for
from cairn.services.media.transfer import CHUNK_BYTES, read

DATA, CROWD = random.Random(1).randbytes(CHUNK_BYTES), 100


class Vault:
    reads = busy = most_busy = 0

    async def read(self, name, offset, length):
        self.reads, self.busy = self.reads + 1, self.busy + 1
        self.most_busy = max(self.most_busy, self.busy)
        await asyncio.sleep(0)
        self.busy -= 1
        return DATA[offset : offset + length]


def front_with(vault):
    site = SimpleNamespace(access=SimpleNamespace(vault=vault))
    front = SimpleNamespace(service=cache(lambda kind: site if kind is Site else kind(front)))
    return front


@pytest.mark.parametrize("files", [1, CROWD])
async def test_equal_reads_are_shared_and_others_take_turns(files):
    front = front_with(vault := Vault())

    async def download(number):
        file, at = SimpleNamespace(chunks=[(f"blob{number % files}", len(DATA))]), 7
        async for piece in await read(front, file, range(at, len(DATA) - 3)):
            assert len(piece) <= 64 << 10 and DATA.startswith(piece, at)
            at += len(piece)
        assert at == len(DATA) - 3

    await asyncio.gather(*map(download, range(CROWD)))
    assert vault.reads == 1 if files == 1 else vault.most_busy <= 16


@pytest.mark.parametrize("wanted", [CROWD, CROWD - 1], ids=["their own", "the last of the many"])
async def test_another_members_download_does_not_wait_for_one_members_many(wanted):
    front = front_with(vault := Vault())

    async def download(member, number):
        act_for(member)
        await read(front, SimpleNamespace(chunks=[(f"blob{number}", 9)]), range(9))
        return vault.reads

    many = [download("@ada", number) for number in range(CROWD)]
    *_, reads_by_then = await asyncio.gather(*many, download("@bob", wanted))
    assert reads_by_then < CROWD


async def test_one_members_downloads_move_few_pieces_in_a_turn_of_the_loop():
    front, pieces_by_turn = front_with(Vault()), [0]
    file = SimpleNamespace(chunks=[("blob", len(DATA))])
    bodies = [await read(front, file, range(len(DATA))) for _ in range(CROWD)]

    async def download(body):
        await anext(body)
        async for _ in body:
            pieces_by_turn[-1] += 1

    downloads = asyncio.gather(*map(download, bodies))
    while not downloads.done():
        pieces_by_turn.append(0)
        await asyncio.sleep(0)
    assert 0 < max(pieces_by_turn) <= 8
