import asyncio
import errno
import itertools
import os
import random
import shutil

import pytest
from msgspec.structs import replace

from cairn.cluster.deployment.fragments import connect_vault, serve_fragments
from cairn.net.rpc.peers import Dialer, Server
from cairn.runtime.errors import Unavailable
from cairn.storage.vault import BlobMissing, peers
from cairn.storage.vault.fragment import Fragment, Stripe
from cairn.storage.vault.fragment_files import FragmentFiles
from cairn.storage.vault.fragment_format import file_name, parse_file_name
from cairn.storage.vault.placement import spares
from cairn.storage.vault.striped import StripedVault

DATA = random.Random(0).randbytes(700_001)
NAME = "s0/blob"


class Nodes:
    """Real fragment files, behind links that can be cut, frozen or made to hesitate."""

    def __init__(self, directory, count):
        self.directory = directory
        self.names = [f"n{number}" for number in range(count)]
        self.leaving, self.down, self.frozen = [], set(), set()
        self.files, self.vaults, self.calls = {}, [], []
        self.before_call = lambda: asyncio.sleep(0)

    def vault(self):
        self.vaults.append(StripedVault(lambda: self.names, self.link, lambda: self.leaving))
        return self.vaults[-1]

    def link(self, node):
        if node not in self.files:
            self.files[node] = FragmentFiles(self.directory / node)
        nodes = self

        class Link:
            def __getattr__(self, method):
                async def call(*arguments):
                    nodes.calls.append((node, method))
                    await nodes.before_call()
                    while node in nodes.frozen:
                        await asyncio.sleep(0.01)
                    if node in nodes.down:
                        raise Unavailable(node)
                    return await getattr(nodes.files[node], method)(*arguments)

                return call

        return Link()

    def erase(self, names):
        for node in names:
            shutil.rmtree(self.directory / node, ignore_errors=True)

    def paths(self):
        return sorted(self.directory.glob("*/s0/*"))

    def shape(self):
        """How many fragments are needed, for each fragment on disk."""
        return [parse_file_name(path.name)[1].stripe.needed for path in self.paths()]

    def survives_any_minority(self):
        stripes = {}
        for path in self.paths():
            fragment = parse_file_name(path.name)[1]
            stripes.setdefault(fragment.stripe, {})[path.parts[-3]] = fragment.index
        spare = spares(len(self.names))
        return any(len(set(held.values())) >= s.needed + spare for s, held in stripes.items())


@pytest.fixture
async def make_nodes(tmp_path, monkeypatch):
    monkeypatch.setattr(peers, "SHUN_S", 0.05)
    made = []
    yield lambda count=12: made.append(Nodes(tmp_path, count)) or made[-1]
    for nodes in made:
        for each in (*nodes.vaults, *nodes.files.values()):
            each.close()


async def scrub(files):
    return sum([await files.scrub_folder(each, 1e12) or 0 for each in await files.folders()])


async def test_every_loss_of_five_nodes_in_twelve(make_nodes):
    nodes, data = make_nodes(), DATA[:80_001]
    await nodes.vault().put(NAME, data)
    assert nodes.shape() == [7] * 12
    patterns = list(itertools.combinations(nodes.names, 5))
    assert len(patterns) == 792
    for lost in patterns:
        nodes.down = set(lost)
        vault = nodes.vault()
        assert await vault.read(NAME) == data
        vault.close()


@pytest.mark.parametrize("count", [1, 2, 3, 4, 7, 12, 13])
async def test_ranges_of_any_size_with_a_minority_down(make_nodes, count):
    nodes, rng = make_nodes(count), random.Random(count)
    for size in (0, 1, 4000, 20_000, len(DATA)):
        name, nodes.down = f"s0/{size}", set()
        await nodes.vault().put(name, DATA[:size])
        nodes.down, vault = set(rng.sample(nodes.names, spares(count))), nodes.vault()
        assert await vault.read(name) == DATA[:size]
        for _ in range(20):
            start, length = rng.randint(0, size + 1), rng.randint(0, rng.choice([9, size]))
            assert await vault.read(name, start, length) == DATA[:size][start : start + length]


async def test_costs_follow_the_range_and_the_blob(make_nodes):
    nodes = make_nodes()
    vault = nodes.vault()
    await vault.put(NAME, DATA)
    assert sum(path.stat().st_size for path in nodes.paths()) < 1.72 * len(DATA)
    nodes.calls.clear()
    await vault.read(NAME, 5000, 9000)
    assert len(nodes.calls) == 1
    await vault.mend("s0", [NAME])
    nodes.calls.clear()
    assert await vault.mend("s0", [NAME]) == 0
    assert {method for _, method in nodes.calls} == {"loss_mark"}
    await vault.delete([NAME])
    await vault.put("s0/small", b"tiny")
    assert nodes.shape() == [1] * 6
    assert await vault.names("s0") == {"s0/small"}


@pytest.mark.parametrize("fault", ["down", "frozen"])
async def test_writes_narrow_during_an_outage_and_widens_after(make_nodes, fault):
    nodes = make_nodes()
    vault = nodes.vault()
    setattr(nodes, fault, set(nodes.names[:5]))
    await vault.put(NAME, DATA)
    assert nodes.shape() == [2] * 7
    setattr(nodes, fault, set())
    async with asyncio.timeout(20):
        while nodes.shape() != [7] * 12:
            assert await vault.mend("s0", [NAME]) == 0
    nodes.erase(nodes.names[5:10])
    assert await vault.read(NAME) == DATA


async def test_reads_around_frozen_nodes_and_does_not_narrow_for_them(make_nodes):
    nodes = make_nodes()
    vault = nodes.vault()
    await vault.put(NAME, DATA)
    nodes.frozen = set(nodes.names[:5])
    assert await vault.read(NAME) == await nodes.vault().read(NAME) == DATA
    assert await vault.mend("s0", [NAME]) == 1
    assert nodes.shape() == [7] * 12


async def test_missing_is_said_only_when_it_is_certain(make_nodes):
    nodes = make_nodes()
    vault = nodes.vault()
    with pytest.raises(BlobMissing):
        await vault.read(NAME)
    nodes.down = set(nodes.names[:7])
    for call in (vault.read(NAME), vault.put(NAME, DATA), vault.names("s0")):
        with pytest.raises(Unavailable):
            await call
    for name in ("../x/y", "a", "a/b/c", "a/b.c"):
        with pytest.raises(ValueError):
            await vault.put(name, b"")


async def test_five_erased_and_repaired_and_then_five_others(make_nodes):
    nodes = make_nodes()
    vault, blobs = nodes.vault(), {f"s0/{size}": DATA[:size] for size in (9, 9000, 500_000)}
    for name, data in blobs.items():
        await vault.put(name, data)
    for lost in ([], nodes.names[:5], nodes.names[5:10], nodes.names[7:]):
        nodes.erase(lost)
        assert await vault.mend("s0", list(blobs)) == 0
    assert {name: await nodes.vault().read(name) for name in blobs} == blobs


async def test_flipped_bytes_are_never_served_and_are_scrubbed_out(make_nodes):
    nodes, rng = make_nodes(), random.Random(0)
    vault = nodes.vault()
    await vault.put(NAME, DATA)
    intact = {path: path.read_bytes() for path in nodes.paths()}
    for is_read_first in (False, True):
        await vault.mend("s0", [NAME])
        for path, at in zip(rng.sample(nodes.paths(), 5), (0, 9, 40, 5000, -1), strict=True):
            damaged = bytearray(intact[path])
            damaged[at] ^= 1
            path.write_bytes(damaged)
        if is_read_first:
            assert await vault.read(NAME) == DATA
        found = sum([await scrub(files) for files in nodes.files.values()])
        assert is_read_first or found == 5
        assert await vault.mend("s0", [NAME]) == 0
        assert {path: path.read_bytes() for path in nodes.paths()} == intact


async def test_an_audit_counts_lost_and_damaged_fragments(make_nodes):
    nodes = make_nodes()
    vault = nodes.vault()
    await vault.put(NAME, DATA)
    nodes.down = {"n9"}
    assert await vault.audit(NAME) == 0
    lost, cut, *others = nodes.paths()
    lost.unlink()
    cut.write_bytes(cut.read_bytes()[:-1])
    assert await vault.audit(NAME) == await vault.audit(NAME) == 2
    nodes.down = set()
    for path in others[:4]:
        path.unlink()
    with pytest.raises(BlobMissing):
        await vault.audit(NAME)


async def test_a_full_disk_is_unavailable_and_leaves_nothing(make_nodes, monkeypatch, tmp_path):
    vault = make_nodes(1).vault()
    await vault.put(NAME, DATA)

    def full(_):
        raise OSError(errno.ENOSPC, "No space left on device")

    with monkeypatch.context() as patch:
        patch.setattr(os, "fsync", full)
        with pytest.raises(Unavailable):
            await vault.put("s0/other", DATA)
        assert await vault.read(NAME) == DATA
    assert len([path for path in tmp_path.rglob("*") if path.is_file()]) == 1
    await vault.put("s0/other", DATA)


async def test_one_full_disk_does_not_leave_blobs_stored_twice(make_nodes):
    nodes = make_nodes()
    nodes.down = set(nodes.names[:5])
    await nodes.vault().put(NAME, DATA)
    nodes.down, vault = set(), nodes.vault()

    def full(*_):
        raise OSError(errno.ENOSPC, "No space left on device")

    nodes.files["n0"]._synced = full
    for _ in range(4):
        assert await vault.mend("s0", [NAME]) == 0
    assert nodes.shape() == [6] * 11
    nodes.calls.clear()
    await asyncio.sleep(4 * peers.SHUN_S)
    await vault.mend("s0", [NAME])
    assert "store" not in {method for _, method in nodes.calls}


@pytest.mark.parametrize("sizes", [(1, 3, 12, 13), (12, 11, 7, 3, 2, 1)])
async def test_is_encoded_again_for_a_new_size_of_cluster(make_nodes, sizes):
    nodes = make_nodes(sizes[0])
    vault = nodes.vault()
    await vault.put(NAME, DATA)
    for count in sizes[1:]:
        nodes.leaving, nodes.names = nodes.names[count:], [f"n{n}" for n in range(count)]
        assert await vault.mend("s0", [NAME]) == 0
        nodes.erase(nodes.leaving)
        # Two nodes have no spare, so the cheapest stripe may be a whole copy on one of them.
        assert nodes.shape() == [count - spares(count)] * count or (count, nodes.shape()) == (
            2,
            [1],
        )
        assert await vault.read(NAME) == DATA


@pytest.mark.parametrize("seed", range(12))
async def test_racing_and_crashing_menders_never_break_the_promise(make_nodes, seed):
    nodes, rng = make_nodes(), random.Random(seed)
    nodes.down = set(rng.sample(nodes.names, 5))
    await nodes.vault().put(NAME, DATA[:200_000])
    nodes.before_call = lambda: asyncio.sleep(rng.random() * 0.004)
    for _ in range(10):
        nodes.down = set(rng.sample(nodes.names, rng.randrange(6)))
        menders = [nodes.vault() for _ in range(3)]
        work = []
        for vault in menders:
            work.append(asyncio.create_task(vault.mend("s0", [NAME])))
            await asyncio.sleep(rng.random() * 0.02)
            nodes.down = set(rng.sample(nodes.names, rng.randrange(4)))
        for vault, task in zip(menders, work, strict=True):
            task.cancel()
            vault.close()
        await asyncio.gather(*work, return_exceptions=True)
        await asyncio.sleep(0.03)
        assert nodes.survives_any_minority()
    nodes.down, vault = set(), nodes.vault()
    for _ in range(3):
        await vault.mend("s0", [NAME])
    assert nodes.shape() == [7] * 12
    assert await vault.read(NAME) == DATA[:200_000]


async def test_over_rpc(tmp_path_factory):
    directory, dialer = tmp_path_factory.mktemp("v"), Dialer(None)
    servers = {f"unix:{directory}/{number}.sock": Server() for number in range(3)}
    for number, (address, server) in enumerate(servers.items()):
        serve_fragments(server, FragmentFiles(directory / str(number)))
        await server.listen(address, None)
    writer, reader = (connect_vault(dialer, lambda: list(servers)) for _ in range(2))
    await writer.put(NAME, DATA)
    assert await writer.mend("s0", [NAME]) == 0
    server.close()
    assert await reader.read(NAME) == DATA
    await reader.delete([NAME])
    assert await reader.names("s0") == set()
    for each in (writer, reader, dialer, *servers.values()):
        each.close()


async def test_the_fragments_of_a_large_blob_leave_in_different_passes_of_the_loop(make_nodes):
    nodes, passes, left_in = make_nodes(), 0, []

    async def count_passes():
        nonlocal passes
        while True:
            passes += 1
            await asyncio.sleep(0)

    async def note():
        left_in.append(passes)

    nodes.before_call, counting = note, asyncio.create_task(count_passes())
    await nodes.vault().put(NAME, DATA)
    counting.cancel()
    assert len(set(left_in)) == len(left_in) == 12


def make_unreadable(path, aside):
    """A link to itself cannot be opened, even by root."""
    path.rename(aside)
    path.symlink_to(path.name)


async def test_a_fragment_that_cannot_be_opened_is_rebuilt(make_nodes, tmp_path):
    nodes = make_nodes(3)
    vault = nodes.vault()
    await vault.put(NAME, DATA)
    assert await vault.mend("s0", [NAME]) == 0
    make_unreadable(nodes.paths()[0], tmp_path / "aside")
    assert await vault.audit(NAME) == 1
    assert await vault.mend("s0", [NAME]) == 0
    nodes.down = {"n1"}
    assert await nodes.vault().read(NAME) == DATA


async def test_the_only_copy_counts_again_once_it_can_be_opened(make_nodes, tmp_path):
    nodes = make_nodes(1)
    vault = nodes.vault()
    for name in (NAME, "s0/other"):
        await vault.put(name, DATA)
    paths = nodes.paths()
    for path in paths:
        make_unreadable(path, tmp_path / path.name)
    assert await scrub(nodes.files["n0"]) == 2
    assert await vault.mend("s0", [NAME]) == 1
    for path in paths:
        assert path.is_symlink()
        (tmp_path / path.name).rename(path)
    assert await vault.read(NAME) == DATA
    assert await vault.mend("s0", [NAME]) == 0


async def test_spares_are_counted_on_the_nodes_that_answer_and_stay(make_nodes):
    nodes = make_nodes(5)
    vault = nodes.vault()
    await vault.put(NAME, DATA)

    async def measured():
        found = (await vault.measure("s0", [NAME]))[NAME]
        return found.spare, found.is_readable, found.is_complete

    assert await measured() == (2, True, True)
    nodes.down = {"n4"}
    assert await measured() == (1, True, True)
    nodes.erase(["n0", "n1"])
    assert await measured() == (-1, False, False)


@pytest.mark.parametrize("size", [100, len(DATA)])
@pytest.mark.parametrize("field", ["generation", "needed", "size", "checksum"])
async def test_a_misnamed_fragment_is_rebuilt_and_costs_no_other(make_nodes, field, size):
    nodes = make_nodes(3)
    await nodes.vault().put(NAME, DATA[:size])
    path = nodes.paths()[0]
    leaf, fragment = parse_file_name(path.name)
    stripe = replace(fragment.stripe, **{field: getattr(fragment.stripe, field) + 1})
    path.rename(path.with_name(file_name(leaf, replace(fragment, stripe=stripe))))
    nodes.files.pop(path.parts[-3]).close()
    assert await nodes.vault().mend("s0", [NAME]) == 0
    for lost in nodes.names:
        nodes.down = {lost}
        assert await nodes.vault().read(NAME) == DATA[:size]


async def test_a_sound_fragment_of_other_bytes_does_not_replace_the_blob(make_nodes):
    nodes = make_nodes(3)
    await nodes.vault().put(NAME, DATA)
    await nodes.link("n0").store(NAME, Fragment(Stripe(1, 2, 800_000, 7), 0), bytes(400_000))
    assert await nodes.vault().mend("s0", [NAME]) == 0
    assert await nodes.vault().read(NAME) == DATA
    assert nodes.shape() == [2] * 3


async def test_a_stripe_stays_until_the_one_above_it_has_been_read(make_nodes):
    nodes = make_nodes(3)
    await nodes.vault().put(NAME, DATA)
    first = nodes.paths()
    above = replace(parse_file_name(first[0].name)[1].stripe, generation=1)
    for index, node in enumerate(nodes.names):
        await nodes.link(node).store(NAME, Fragment(above, index), bytes(above.fragment_bytes))
    for path in set(nodes.paths()) - set(first):
        path.write_bytes(path.read_bytes()[:-1])
    await nodes.vault().mend("s0", [NAME])
    assert await nodes.vault().read(NAME) == DATA


async def test_a_name_with_a_leading_zero_counts_as_no_fragment(make_nodes):
    nodes = make_nodes(3)
    await nodes.vault().put(NAME, DATA)
    path = nodes.paths()[0]
    path.rename(path.with_suffix(f".0{path.suffix[1:]}"))
    nodes.files.pop(path.parts[-3]).close()
    await nodes.vault().mend("s0", [NAME])
    assert await nodes.vault().audit(NAME) == 0
