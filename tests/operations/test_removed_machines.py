"""A machine that is removed or replaced loses its access, and every other machine keeps its own."""

import json
import shutil
from asyncio import to_thread

from cairn.cluster.deployment.access import Access
from cairn.cluster.deployment.health import Health
from cairn.cluster.deployment.home import Home
from cairn.cluster.deployment.reports import NodeReport
from cairn.cluster.directory import View
from cairn.cluster.roster import NodeEntry, Revocation, Roster, Trust
from cairn.node.changes import export_home
from tests.operations.old_secrets import assert_shut_out, is_answered
from tests.rigs.basics import until
from tests.rigs.machines import Machines, Visitor
from tests.rigs.servers import kill_group


def said_by(cluster, machine, *command):
    code, said = cluster.run(machine, *command, timeout=300)
    assert code == 0, said
    return said


async def test_a_removed_machine_opens_no_port_and_has_an_old_signing_key(world):
    cluster = await to_thread(Machines(world, "abcd").up)
    operator, removed = cluster.root / "seed", Home(cluster.home("d"))
    alice = Visitor(cluster)
    room = alice.room()
    old_key = said_by(cluster, "d", "key", "export")
    lingerer = Access(removed)
    open_link = await lingerer.dialer.connect(lingerer.charter.roster.find("b").worker_address(0))
    assert await is_answered(open_link)

    removal, sent = cluster.spawn(operator, "node", "remove", "d"), []
    while removal.poll() is None:
        sent.append(await to_thread(alice.say, room, str(len(sent))))
    assert removal.returncode == 0
    cluster.wait()

    assert not await is_answered(open_link)
    await lingerer.close()
    await assert_shut_out(removed, Home(cluster.home("a")))
    keys = {said_by(cluster, machine, "key", "export") for machine in (operator, "b")}
    assert len(keys) == 1 and old_key not in keys
    assert len({Home(cluster.home(name)).admin_secret() for name in ("seed", *"abc")}) == 1
    for event_id in sent:
        assert alice.sees(room, event_id)


async def test_a_revocation_survives_a_power_cut_and_a_second_one(world):
    cluster = Machines(world, "a")
    await to_thread(cluster.up)
    for name in "efg":
        front = f"{name}={cluster.host(name)}", "--front", *cluster.ports
        said_by(cluster, "a", "node", "add", *front)
        export_home(Home(cluster.home("a")), cluster.home(name))  # By hand, with no reserve key.
    shutil.copytree(cluster.home("f"), old_disk := cluster.root / "old-disk")

    removing = cluster.spawn("a", "node", "remove", "g")
    assert until(lambda: Home(cluster.home("a")).read_charter().roster.revocation, 60, 0.01)
    cluster.kill("a")
    kill_group(removing)
    cluster.start("f", "a")
    said_by(cluster, "a", "node", "replace", "e", "--export", cluster.home("h"))
    cluster.start("h", name="e")
    assert until(lambda: not Home(cluster.home("a")).read_charter().roster.revocation, 120)
    cluster.wait()
    for name in "eg":
        await assert_shut_out(Home(cluster.home(name)), Home(cluster.home("f")))

    # A disk from before then has nothing that the removed machines lack.
    cluster.stop("f")
    assert "from before a node was removed" in cluster.run(old_disk, "node", "run", "--name=f")[1]
    problems = json.loads(cluster.run(old_disk, "status", "--json")[1])["problems"]
    assert any("secrets/ differ" in each for each in problems)
    shutil.copytree(cluster.home("a") / "secrets", old_disk / "secrets", dirs_exist_ok=True)
    shutil.copy(cluster.home("a") / "cluster.json", old_disk)
    cluster.start("old-disk", name="f")
    cluster.wait()


def test_no_spare_is_promised_while_members_of_the_log_are_due_to_rejoin():
    nodes = [NodeEntry(name, name, 1, 2, 3) for name in "abc"]
    report = NodeReport(1, "", "", {}, 1 << 40, True, "voting", [], [], True, voter_count=3)
    for is_shut_out in (False, True):
        roster = Roster(2, nodes, revocation=Revocation(["d"], Trust("new"), is_shut_out))
        health = Health(roster, dict.fromkeys("abc", report), View(), unrepaired=0)
        assert health.spare_nodes() == is_shut_out
        assert any("new keys" in each for each in health.obstacles()) != is_shut_out
