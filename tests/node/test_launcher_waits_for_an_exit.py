"""`cairn up` starts a node again only once it has judged why that node ended."""

import asyncio
import os
from types import SimpleNamespace

import pytest

from cairn.cluster.settings import Settings
from cairn.node import launcher


@pytest.mark.parametrize(("code", "starts"), [(os.EX_DATAERR, 1), (-9, 2)])
async def test_a_node_that_died_unseen_is_not_started_early(monkeypatch, tmp_path, code, starts):
    class DiesAtOnce:
        is_running = False

        def __init__(self, *_):
            children.append(self)

        async def launch(self):
            await is_noticed.wait()
            return code

    async def tend(after_s):
        now[0] += after_s
        await up._start_nodes()
        for _ in range(5):
            await asyncio.sleep(0)

    children, now, is_noticed = [], [100.0], asyncio.Event()
    nodes = [SimpleNamespace(name="node1", host="", generation=0)]
    charter = SimpleNamespace(roster=SimpleNamespace(startable=lambda: nodes, nodes=nodes))
    directory = SimpleNamespace(run=SimpleNamespace(holder=lambda: None))
    monkeypatch.setattr(launcher, "Child", DiesAtOnce)
    monkeypatch.setattr(launcher, "NodeDirectory", lambda *_: directory)
    monkeypatch.setattr(launcher, "monotonic_s", lambda: now[0])
    home = SimpleNamespace(path=tmp_path, read_charter=lambda: charter)
    up = launcher.Launcher(home, Settings({}), [])
    await tend(0)
    await tend(10)
    is_noticed.set()
    await tend(0)
    await tend(launcher.RESTART_DELAY_S / 2)
    assert len(children) == 1
    await tend(10)
    assert len(children) == starts
