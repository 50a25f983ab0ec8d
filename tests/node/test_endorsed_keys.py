"""One who has not heard of a removal takes a list of keys only if the cluster has endorsed it."""

import shutil
from contextlib import closing, suppress
from types import SimpleNamespace

import pytest
from cryptography import x509
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.serialization import Encoding
from msgspec.structs import replace

from cairn.cluster.deployment import certificates, reserve_keys
from cairn.cluster.deployment.access import Access
from cairn.cluster.deployment.endorsements import (
    Claim,
    Endorsement,
    digest_trust,
    keep_endorsements,
    read_endorsements,
)
from cairn.cluster.deployment.home import Home
from cairn.cluster.directory import encode
from cairn.cluster.roster import ROSTER_KEY, NodeEntry, Roster
from cairn.move.partner import OLD_CLUSTER, KeyList, Partner, exchange_keys
from cairn.net.rpc.peers import Server
from cairn.node.directories import NodeDirectory
from cairn.node.elector import Elector
from cairn.node.identity import note_joined
from cairn.runtime.errors import Unavailable
from cairn.storage.log import Change
from cairn.storage.logs.embedded import EmbeddedLog
from sim.servers.ports import free_ports
from tests.node.test_secrets_as_people_save_them import KEY, founded


class Electorate:
    """The electors of a cluster, which share one directory and one log."""

    def __init__(self, home, log):
        self.home, self.log, self.level, self.port = home, log, 8, free_ports(1)
        self.roster = Roster(1, [])

    async def change(self, names, running=None, has_new_keys=False, also_listed=()):
        """Returns the list of keys as a machine then shows it."""
        trust = self.roster.trust
        if has_new_keys:
            trust = certificates.new_trust(self.home)
            drawn = certificates.draw_key(self.home, self.roster, trust)
            trust = replace(trust, certificates=[drawn, *also_listed])
        nodes = [NodeEntry(name, "127.0.0.1", self.port, 1, 2) for name in names]
        self.roster = roster = Roster(self.roster.version + 1, nodes, trust=trust)
        await self.log.commit([Change(put=[(ROSTER_KEY, encode(roster))])])
        charter = SimpleNamespace(roster=roster)
        access = SimpleNamespace(home=self.home, log=self.log, level=self.level, charter=charter)
        electors = []
        for node in map(roster.find, running or names):
            (directory := NodeDirectory(self.home, node.name)).path.mkdir(0o700, True, True)
            note_joined(directory, node)
            electors.append(Elector(access, directory, node))
        for elector in electors * 6:
            await elector.step()
        trusted = certificates.issue(self.home, roster=roster).authority
        return KeyList("old", roster.version, trusted, bool(trust), read_endorsements(self.home))

    def forge(self, name, trust):
        """What that node's disk can sign."""
        key_file = NodeDirectory(self.home, name).path / "elector.key"
        key = Ed25519PrivateKey.from_private_bytes(key_file.read_bytes())
        public = key.public_key().public_bytes_raw()
        false = Endorsement((1000, 0), Claim(digest_trust(trust), [public], 1))
        return [replace(false, signatures=[(public, key.sign(false.signed_text()))] * 3)]

    def false_list(self, name):
        trust = certificates.new_trust(self.home)
        drawn = certificates.draw_key(self.home, self.roster, trust)
        pem = x509.load_der_x509_certificate(drawn).public_bytes(Encoding.PEM)
        proof = self.forge(name, replace(trust, certificates=[drawn]))
        return KeyList("old", 1000, pem, True, proof)


def home_in(path):
    path.mkdir()
    return founded(path, KEY)


@pytest.fixture
async def cluster(tmp_path):
    log = EmbeddedLog(tmp_path, 1 << 30)
    yield Electorate(home_in(tmp_path / "old"), log)
    await log.close()


@pytest.fixture
async def is_taken(tmp_path):
    """By the other cluster of a move, which is started afresh for each list."""
    access = Access(home_in(tmp_path / "new"))

    async def is_taken(keys):
        partner = Partner(access, OLD_CLUSTER, lambda _: b"")
        with suppress(Unavailable):
            await exchange_keys.function(partner, keys)
        return partner.trusts(keys)

    yield is_taken
    await access.close()


async def test_a_removed_machines_list_is_refused_and_the_true_one_taken(cluster, is_taken):
    first = await cluster.change("abc")
    assert await is_taken(first)
    true, false = await cluster.change("abd", "ab", has_new_keys=True), cluster.false_list("c")
    for proof in false.endorsements, [], first.endorsements, true.endorsements:
        for has_removed in True, False:
            assert not await is_taken(replace(false, endorsements=proof, has_removed=has_removed))
    assert await is_taken(replace(first, roster_version=1000))
    assert await is_taken(true)
    assert not await is_taken(replace(first, roster_version=1000))


async def test_every_machine_may_have_been_replaced_meanwhile(cluster, is_taken):
    assert await is_taken(await cluster.change("abc"))
    for names in "bcd", "cde", "def", "ef", "fg", "g":
        keys = await cluster.change(names, has_new_keys=True)
    assert await is_taken(keys)


async def test_each_node_may_have_been_emptied_in_turn(cluster, is_taken):
    assert await is_taken(await cluster.change("abc"))
    for name in "abc":
        shutil.rmtree(NodeDirectory(cluster.home, name).path)
        await cluster.change("abc")
    assert await is_taken(await cluster.change("abc", "ab", has_new_keys=True))


async def test_any_nodes_that_can_run_the_log_can_endorse(cluster, is_taken):
    """One node goes down just as another runs for the first time."""
    assert await is_taken(await cluster.change("abc", "ab"))
    assert await is_taken(await cluster.change("abc", "bc", has_new_keys=True))


async def test_after_most_keys_are_lost_a_later_pairing_is_protected_again(cluster, is_taken):
    await cluster.change("abc")
    assert await is_taken(await cluster.change("ade", has_new_keys=True))
    assert not await is_taken(cluster.false_list("a"))
    assert await is_taken(await cluster.change("de", has_new_keys=True))


async def test_clusters_that_were_paired_at_level_7_learn_the_electors_later(cluster, is_taken):
    cluster.level = 7
    assert await is_taken(await cluster.change("abcd"))
    keys = await cluster.change("abc", has_new_keys=True)
    assert not keys.endorsements and await is_taken(keys)
    cluster.level = 8
    assert await is_taken(await cluster.change("abc"))
    assert not await is_taken(cluster.false_list("c"))


@pytest.mark.parametrize(("is_true", "missed"), [(False, 1), (True, 1), (True, 20)])
async def test_so_a_returning_node_judges_the_one_that_answers(cluster, tmp_path, is_true, missed):
    up = cluster.home
    await cluster.change("abc")
    up.write_charter(replace(up.read_charter(), roster=cluster.roster))
    down = Home(shutil.copytree(up.path, tmp_path / "down"))
    reserve = certificates.next_key(down, cluster.roster)
    (down.nodes / "b/reserve-0.pem").write_bytes(reserve)
    for _ in range(missed):
        await cluster.change("abc", "ac", True, [certificates.public_half(reserve)])
    assert len(read_endorsements(up)) <= 4
    if not is_true:
        keep_endorsements(up, encode(cluster.forge("c", cluster.roster.trust)))
    up.write_charter(replace(up.read_charter(), roster=cluster.roster))
    with closing(Server()) as server:
        server.provide(up, reserve_keys.read_roster, reserve_keys.show_endorsements)
        tls = certificates.issue(up, "127.0.0.1", roster=cluster.roster).context(is_server=True)
        await server.listen(f"127.0.0.1:{cluster.port}", tls)
        with suppress(Unavailable):
            await reserve_keys.come_back(down, "b")
    assert (down.read_charter().roster == cluster.roster) == is_true
