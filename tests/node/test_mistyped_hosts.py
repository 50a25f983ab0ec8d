"""Hosts with an empty or overlong label, of which no query can be made to any resolver."""

import pytest
from msgspec.structs import replace

from cairn.cluster.deployment.access import Access
from cairn.cluster.deployment.home import Home, SetupError
from cairn.cluster.deployment.roster_edits import check_roster
from cairn.cluster.directory import encode
from cairn.cluster.roster import ROSTER_KEY, NodeEntry, Roster
from cairn.storage.log import Change
from tests.move.moving_rig import in_thread
from tests.rigs.machines import Machines
from tests.rigs.waiting import eventually


@pytest.mark.parametrize("host", ["d..invalid", ".invalid", "d" * 64 + ".invalid"])
def test_such_a_host_is_refused(host):
    with pytest.raises(SetupError, match="not a host name"):
        check_roster(Roster(1, [NodeEntry("d", host, 7000, 7003, 7004)]))


async def test_a_cluster_that_has_one_starts_and_is_rid_of_it(world):
    cluster = await in_thread(Machines(world, "a").up)
    access = Access(home := Home(cluster.home("a")))
    old, bad = access.charter.roster, NodeEntry("d", "d..invalid", 7000, 7003, 7004, False)
    roster = replace(old, version=old.version + 1, nodes=[*old.nodes, bad])
    await access.log.commit([Change(put=[(ROSTER_KEY, encode(roster))])])
    await access.close()
    await eventually(lambda: home.read_charter().roster == roster)
    cluster.kill("a")
    cluster.start("a")
    assert "d is down" in " ".join((await in_thread(cluster.wait, "ready", 60))["problems"])
    code, said = await in_thread(cluster.run, "a", "node", "remove", "d", "--yes")
    assert code == 0, said
    await in_thread(cluster.wait)
