"""One signer, with a fault at each step of a cutover.

CI runs a selection on three nodes. For all of them on twelve:

    CAIRN_MOVE_TESTS=all CAIRN_MOVE_NODES=12 pytest -s tests/move/test_move_faults.py
"""

import asyncio
import contextlib
import json
import os
import subprocess
import sys
import time
from dataclasses import dataclass
from pathlib import Path

import pytest

from cairn.cluster.deployment.access import Access
from cairn.cluster.deployment.home import Home
from cairn.move.cutover import Phase
from cairn.move.state import read_standing
from cairn.node.etcd.standing import standing
from cairn.runtime.errors import Unavailable
from sim.moving.relays import Relays
from tests.move.moving_rig import chatting, in_thread, move, refusal, start_pair, target_of

NODES = int(os.environ.get("CAIRN_MOVE_NODES", "3"))
MINORITY = (NODES - 1) // 2
CAIRN = Path(sys.executable).parent / "cairn"
LONGEST_WAIT_S = 60


@dataclass
class Scene:
    old: object
    new: object
    old_nodes: list
    new_nodes: list
    relays: Relays
    """Everything that the old cluster and the operator send to the new one passes through these."""
    command: subprocess.Popen


async def kill_the_command(scene):
    scene.command.kill()


async def kill_old_nodes(scene):
    """The first by name has the front that drives, unless it is the leader."""
    await in_thread(scene.old.kill, *scene.old_nodes[:MINORITY])


async def kill_new_nodes(scene):
    await in_thread(scene.new.kill, *scene.new_nodes[:MINORITY])


async def kill_the_old_leader(scene):
    await in_thread(scene.old.kill, scene.old_nodes[-1])


async def kill_the_new_leader(scene):
    await in_thread(scene.new.kill, scene.new_nodes[-1])


async def freeze_the_old_cluster(scene):
    scene.old.pause(*scene.old_nodes)
    await asyncio.sleep(8)
    scene.old.resume(*scene.old_nodes)


async def freeze_the_new_cluster(scene):
    scene.new.pause(*scene.new_nodes)
    await asyncio.sleep(13)
    scene.new.resume(*scene.new_nodes)


async def cut_the_clusters_apart(scene):
    scene.relays.cut()
    await asyncio.sleep(13)
    scene.relays.heal()


async def delay_messages(scene):
    scene.relays.hold()
    await asyncio.sleep(13)
    scene.relays.heal()


async def erase_new_nodes_a_second_later(scene):
    await asyncio.sleep(1)
    await in_thread(scene.new.erase, *scene.new_nodes[:MINORITY])


STEPS = [Phase.READYING, Phase.SEALED, Phase.HANDED_OVER]
FAULTS = [
    kill_the_command,
    kill_old_nodes,
    kill_new_nodes,
    kill_the_old_leader,
    kill_the_new_leader,
    freeze_the_old_cluster,
    freeze_the_new_cluster,
    cut_the_clusters_apart,
    delay_messages,
]
CASES = [
    (Phase.SEALED, kill_old_nodes),
    (Phase.SEALED, cut_the_clusters_apart),
    (Phase.HANDED_OVER, freeze_the_old_cluster),
    (Phase.HANDED_OVER, erase_new_nodes_a_second_later),
]
if os.environ.get("CAIRN_MOVE_TESTS") == "all":
    CASES = [*((step, fault) for step in STEPS for fault in FAULTS), CASES[-1]]


async def leader_last(cluster):
    """The nodes, in the order of their names but with the leader of the log at the end."""
    access = Access(Home(cluster.data))
    leads = {
        node.name: (await access.dialer.call(node.address(), standing)).is_leader
        for node in access.charter.roster.nodes
    }
    await access.close()
    return sorted(await in_thread(cluster.nodes), key=lambda node: (leads[node.name], node.name))


@contextlib.asynccontextmanager
async def copying(old, new, tmp_path):
    invitation = tmp_path / "invitation.json"
    await in_thread(new.run, "move", "invite", str(invitation))
    fields = json.loads(invitation.read_text())
    async with Relays(fields["addresses"]) as relays, chatting(old, rooms=2) as chatter:
        invitation.write_text(json.dumps(fields | {"addresses": relays.addresses}))
        await move(old, "start", "--to", invitation)
        chatter.targets.append(target_of(new, old))
        yield chatter, relays


async def reach(access, phase):
    async with asyncio.timeout(60):
        while True:
            with contextlib.suppress(Unavailable):
                now = (await read_standing(access.log)).phase
                if now in STEPS[STEPS.index(phase) :]:
                    return now
            await asyncio.sleep(0.003)


async def finish(old, new, chatter):
    """An attempt that a fault has ended leaves the old cluster serving, so ask again."""
    attempt = await in_thread(old.run, "move", "cutover", check=False)
    if attempt.returncode:
        assert "still serving" in attempt.stderr
        await move(old, "cutover")
    await asyncio.sleep(1)
    await chatter.stop()
    print(f"longest wait {chatter.longest_wait():.1f} s, {len(chatter.retries)} retries")
    assert chatter.longest_wait() < LONGEST_WAIT_S
    assert not (old.data / "secrets/signing.key").exists()
    await in_thread(old.stop)
    assert await chatter.faults(target_of(new, old)) == []


@pytest.mark.parametrize(
    ("step", "fault"), CASES, ids=[f"{step.value}: {fault.__name__}" for step, fault in CASES]
)
async def test_one_signer_through_a_fault(start_cairn, tmp_path, step, fault):
    old, new = await start_pair(start_cairn, {"nodes": NODES, "engine": "sqlite"}, {"nodes": NODES})
    access = Access(Home(old.data))
    async with copying(old, new, tmp_path) as (chatter, relays):
        nodes = await asyncio.gather(leader_last(old), leader_last(new))
        with subprocess.Popen([CAIRN, "move", "cutover", "--dir", old.data]) as command:
            try:
                print(f"{fault.__name__} when {(await reach(access, step)).value}")
                await fault(Scene(old, new, *nodes, relays, command))
                began = time.monotonic()
                async with asyncio.timeout(LONGEST_WAIT_S):
                    while chatter.waits[-1][0] < began:
                        await asyncio.sleep(0.1)
                await finish(old, new, chatter)
            finally:
                command.kill()
                await access.close()


async def test_two_cutovers_at_once_and_a_replayed_handover(start_cairn, tmp_path):
    (old, new), other = await asyncio.gather(
        start_pair(start_cairn), in_thread(start_cairn, standby=True)
    )
    await move(old, "start", "--to", other.data)
    await move(old, "cutover", "--rehearse")
    await in_thread(old.run, "move", "abort")
    async with copying(old, new, tmp_path) as (chatter, _):
        await asyncio.gather(
            move(old, "cutover"), move(old, "cutover"), refusal(old, "start", "--to", other.data)
        )
        handover = str(old.data / "secrets/moved.json")
        await in_thread(new.run, "move", "activate", handover)
        assert "not made for this cluster" in await refusal(other, "activate", handover)
        assert not (other.data / "secrets/signing.key").exists()
        await finish(old, new, chatter)


async def test_clocks_that_are_minutes_apart(start_cairn, tmp_path):
    programs = [skewed_program(tmp_path / str(seconds), seconds) for seconds in (300, -300)]
    old, new = await start_pair(start_cairn, *({"program": each} for each in programs))
    async with copying(old, new, tmp_path) as (chatter, _):
        await finish(old, new, chatter)
        assert chatter.retries == []


def skewed_program(directory, seconds):
    directory.mkdir()
    (directory / "sitecustomize.py").write_text(
        "import time\n"
        f"time.time_ns = lambda real=time.time_ns: real() + {seconds} * 10**9\n"
        "time.time = lambda: time.time_ns() / 1e9\n"
    )
    program = directory / "cairn"
    program.write_text(f'#!/bin/sh\nPYTHONPATH="{directory}" exec "{CAIRN}" "$@"\n')
    program.chmod(0o755)
    return program
