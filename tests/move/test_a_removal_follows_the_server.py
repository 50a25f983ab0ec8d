"""A machine that is removed during a move knows the signing key, which must not stay in use."""

from cairn.cluster.deployment.home import Home
from cairn.move.partner import OLD_CLUSTER, read_known
from tests.move.moving_rig import in_thread, move, start_pair
from tests.operations.test_removed_machines import said_by
from tests.operations.test_shutting_out_waits_for_nobody import in_every_node
from tests.operations.test_shutting_out_without_a_node import add_front
from tests.rigs.basics import until
from tests.rigs.machines import Machines
from tests.rigs.waiting import eventually

NEVER_SHUTS_OUT = """
import asyncio, sys

if "node" in sys.orig_argv and "run" in sys.orig_argv:
    from cairn.node import revocation

    revocation.Revoker._shut_out = lambda *_: asyncio.sleep(0)
"""


async def remove_a_front(cluster):
    await in_thread(cluster.run, "node", "add", "edge", "--front")
    await in_thread(cluster.run, "node", "remove", "edge")


async def key_of(cluster):
    return (await in_thread(cluster.run, "key", "export")).stdout


async def test_the_new_cluster_rotates_the_key_that_the_old_one_could_not(start_cairn):
    old, new = await start_pair(start_cairn, {"shards": 2})
    await move(old, "start", "--to", new.data)
    await remove_a_front(old)
    known = await key_of(old)
    await move(old, "cutover")

    async def is_rotated():
        return await key_of(new) != known

    await eventually(is_rotated, 60)


def test_so_it_does_if_the_old_one_never_finishes_shutting_the_machine_out(world, monkeypatch):
    in_every_node(world, monkeypatch, NEVER_SHUTS_OUT)
    old, new = Machines(world, "a").up(), world.blank().up("--standby", wait=False)
    add_front(old, "x", via="a")
    assert until(lambda: (new.data / "cluster.json").exists(), 60)
    said_by(old, "a", "move", "start", "--to", new.data)
    old.spawn("a", "node", "remove", "x")
    assert until(lambda: Home(old.home("a")).read_charter().roster.revocation, 60)
    known = said_by(old, "a", "key", "export")
    said_by(old, "a", "move", "cutover", "--force")
    old.kill("a")

    def is_rotated():
        code, key = new.attempt("key", "export")
        return code == 0 and key.split() != known.split()

    assert until(is_rotated, 120)


def test_the_new_cluster_takes_the_list_that_the_old_ones_nodes_endorse(world):
    old, new = Machines(world, "a").up(), world.blank().up("--standby", wait=False)
    add_front(old, "x", via="a")
    assert until(lambda: (new.data / "cluster.json").exists(), 60)
    said_by(old, "a", "move", "start", "--to", new.data)
    assert read_known(Home(new.data), OLD_CLUSTER).keys.endorsements
    said_by(old, "a", "node", "remove", "x")
    assert until(lambda: read_known(Home(new.data), OLD_CLUSTER).keys.has_removed, 60)
    said_by(old, "a", "move", "cutover", "--force")
