"""Adding, removing, replacing and restarting the nodes of a cluster that is in use."""

import asyncio
import json
import os
import shutil
import signal
import subprocess
import sys
from pathlib import Path

import psutil

from sim.servers.homeserver import answers
from sim.servers.ports import free_port
from sim.servers.processes import Programs, is_running, wait_until
from tests.node.notes import Notes, healthy, status_when

CAIRN = Path(sys.executable).parent / "cairn"


async def test_growing_and_shrinking_keeps_the_promise(start_cairn):
    server = start_cairn(nodes=3)
    notes = await Notes(server).register()
    for _ in range(4):
        await notes.write(padding=30_000)
    async with notes.writing():
        await asyncio.to_thread(server.run, "node", "add")
        await asyncio.to_thread(server.run, "node", "add", "extra")
        await asyncio.to_thread(server.run, "node", "add", "edge", "--front")
    status = await healthy(server)
    assert status["can_lose"] == 2
    assert [node["shards"] > 0 for node in status["nodes"]] == [True] * 5 + [False]

    first, second, *_ = server.nodes()
    server.erase(first, second)
    await notes.check()
    server.run("node", "replace", second.name)
    server.run("node", "remove", first.name)
    async with notes.writing():
        await asyncio.to_thread(server.run, "node", "remove", "node3")
    status = await healthy(server)
    assert [node["name"] for node in status["nodes"]] == ["node2", "node4", "extra", "edge"]
    assert not (server.data / "nodes" / "node3").exists()

    server.erase(server.nodes()[1])
    await notes.check()


async def test_a_rolling_restart_needs_no_failover(start_cairn):
    """A failover would take longer than clients wait, so only handing over can pass this."""
    server = start_cairn(nodes=3, settings={"failover.timeout": "10m"})
    notes = await Notes(server).register()
    async with notes.writing():
        for node in server.nodes():
            supervisor = psutil.Process(node.pid)
            os.killpg(node.pid, signal.SIGTERM)
            while is_running(supervisor):
                await asyncio.sleep(0.1)
            server.restart(node)
            await healthy(server)
    await notes.check()
    print(f"Longest wait: {notes.longest_wait_s:.2f} s")


async def test_up_restarts_workers_and_erased_nodes(start_cairn, tmp_path):
    server = start_cairn(nodes=3, settings={"up.restart_nodes": "true"})
    notes = await Notes(server).register()
    await notes.write()
    first, second, _ = server.nodes()
    children = psutil.Process(first.pid).children()
    assert {os.getpgid(child.pid) for child in children} == {first.pid}
    assert len(children) == 4
    for child in children:
        child.kill()
    await notes.check()
    assert (await healthy(server))["nodes"][0]["pid"] == first.pid

    server.erase(second)
    await status_when(server, lambda s: s["healthy"] and s["nodes"][1]["pid"] != second.pid)
    await notes.check()

    shutil.move(first.directory, tmp_path / "pulled from under it")
    await status_when(server, lambda s: s["healthy"] and s["nodes"][0]["pid"] != first.pid)
    await notes.check()


async def test_the_shared_ports_pass_over_a_paused_node(start_cairn):
    server = start_cairn(nodes=3)
    first, second, third = server.nodes()
    server.kill(first)
    server.restart(first)
    await healthy(server)
    server.pause(second, third)
    assert all(answers(server.port) for _ in range(50))
    server.resume(third)
    status = await status_when(server, lambda status: status["ready"])
    assert (status["nodes"][1]["up"], status["nodes"][1]["pid"]) == (False, second.pid)
    server.resume(second)
    await healthy(server)


def test_nothing_outlives_its_parent(start_cairn):
    server = start_cairn(nodes=3)
    launcher = psutil.Process(server.nodes()[0].pid).parent()
    everything = launcher.children(recursive=True)
    assert len(everything) == 15
    launcher.kill()
    _, alive = psutil.wait_procs(everything, timeout=5)
    assert not [process for process in alive if is_running(process)]


def test_machines_with_their_own_copies_of_the_directory(tmp_path):
    """Each loopback address stands for a machine."""
    port, programs, log = free_port(), Programs(), tmp_path / "output.log"
    hosts = [f"127.9.{port % 250}.{number}" for number in range(1, 6)]

    def cairn(*arguments, home="a"):
        command = [CAIRN, *arguments, "--dir", tmp_path / home]
        return subprocess.run(command, capture_output=True, text=True, input="", timeout=200)

    def start(name, home):
        return programs.start([CAIRN, "node", "run", "--dir", tmp_path / home, "--name", name], log)

    def is_healthy():
        return json.loads(cairn("status", "--json").stdout)["healthy"]

    options = [f"--node={name}={host}" for name, host in zip("abc", hosts, strict=False)]
    options += [f"--front=f={hosts[3]}", f"--port={port}", f"--federation-port={free_port()}"]
    options += ["--set=processes.fronts=1", "--set=processes.shard_workers=1", "--budget=3GB"]
    assert cairn("init", "--server-name=example.org", *options).returncode == 0
    for name in "bcf":
        subprocess.run(["cp", "-a", tmp_path / "a", tmp_path / name], check=True)
    try:
        running = {name: start(name, name) for name in "abcf"}
        wait_until(is_healthy, running["a"], log, 120)
        assert "@ada:example.org" in cairn("user", "add", "ada", home="f").stdout

        os.killpg(running["c"].pid, signal.SIGKILL)
        replaced = cairn("node", "replace", "c", "--host", hosts[4], "--export", tmp_path / "new")
        assert replaced.returncode == 0, replaced.stderr
        start("c", "new")
        wait_until(is_healthy, running["a"], log, 120)

        assert start("c", "c").wait(60) == 0, "The old machine should see that it was replaced"
        os.killpg(running["a"].pid, signal.SIGKILL)
        assert "already exists" in cairn("user", "add", "ada", home="new").stderr
    finally:
        programs.stop(stop_signal=signal.SIGINT)
