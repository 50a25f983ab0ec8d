"""After a power cut, a cluster starts without a silent node where that is safe, or if told to."""

import socket

from cairn.cluster.deployment.home import Home
from cairn.net.rpc.peers import split_address
from tests.node.notes import Notes, healthy, says, status_when
from tests.node.test_node_old_disks import copy_disk, roll_back
from tests.rigs.basics import until
from tests.rigs.machines import Machines, Visitor


async def test_an_even_cluster_starts_with_one_node_silent_and_one_disk_old(start_cairn, tmp_path):
    """Of the three that start, one missed the writes and one has forgotten them."""
    server = start_cairn(nodes=4, shards=4)
    notes = await Notes(server).register()
    silent, sound, old, stale = server.nodes()
    server.kill(stale)
    await status_when(server, lambda status: status["ready"])
    copy_disk(server, old, tmp_path / "old")
    await notes.write()
    server.kill(silent, sound, old)
    roll_back(old, tmp_path / "old")
    server.restart(sound, old, stale)
    await status_when(server, lambda status: status["ready"])
    await notes.check()
    await notes.write()
    server.restart(silent)
    assert not says("declared lost")(await healthy(server))
    await notes.check()


async def test_with_start_wait_a_majority_gives_up_on_the_rest(start_cairn):
    server = start_cairn(nodes=3, shards=2, settings={"start.wait": "2s"})
    notes = await Notes(server).register()
    await notes.write()
    silent, *others = server.nodes()
    server.kill(silent, *others)
    server.restart(*others)
    await status_when(server, lambda status: status["ready"])
    await notes.check()
    await notes.write()
    server.restart(silent)
    assert says(f"{silent.name} came back")(await healthy(server))
    await notes.check()


def test_start_wait_also_ends_a_wait_for_a_dead_nodes_ledger(world):
    """Its ledger cannot start, so no shard opens before the node dies."""
    cluster = Machines(world, settings={"start.wait": "10s"}).up()
    alice = Visitor(cluster)
    event_id = alice.say(room := alice.room())
    ledger = Home(cluster.home("a")).read_charter().roster.find("c").ledger_address
    cluster.kill(*"abc")
    with socket.create_server(split_address(ledger)):
        votes = cluster.log("c").count("member: voting")
        cluster.start(*"cab")
        assert until(lambda: cluster.log("c").count("member: voting") > votes, 90, 0.02)
        cluster.kill("c")
    cluster.wait("ready", 90)
    assert event_id in [event["event_id"] for event in alice.history(room)]


def test_a_node_that_has_never_run_does_not_count_as_a_lost_disk(world):
    cluster = Machines(world).up()
    alice = Visitor(cluster)
    event_id = alice.say(room := alice.room())
    assert cluster.run("a", "node", "add", f"d={cluster.host('d')}", *cluster.ports)[0] == 0
    assert until(lambda: all(Home(cluster.home(n)).read_charter().roster.find("d") for n in "ab"))
    cluster.kill(*"abc")
    cluster.start(*"ab")
    assert until(lambda: " ".join(cluster.status("a")["problems"]).count("for c, d") == 2, 90)
    code, said = cluster.run("a", "node", "lost", "c", "d", timeout=120)
    assert code == 0, said
    assert alice.sees(room, event_id)
    alice.say(room)
