"""A spare shard worker starts, takes shards, gives them back and ends, while members write."""

import psutil

from tests.node.notes import Notes, healthy
from tests.rigs.waiting import eventually

BUSY_WHILE_A_FILE_EXISTS = """
import os, sys
if "cairn.node.start" in sys.orig_argv:
    from cairn.node import spare_workers as rule
    from cairn.node import sizing

    sizing.usable_cores, sizing.total_bytes, sizing.STANDING_SHARD_WORKERS = lambda: 12, int, 3
    rule.START_AFTER_S = rule.STOP_AFTER_S = rule.TURN_S = rule.LEAST_IDLE_CORES = 0
    change = rule.SpareWorkers.change

    def change_as_if_loaded(self, view, now):
        is_busy = os.path.exists({busy!r})
        rule.SHORT_CORES, rule.AMPLE_CORES = (1e-12, 0) if is_busy else (99, 99)
        return change(self, view, now)

    rule.SpareWorkers.change = change_as_if_loaded
"""


async def test_spares_come_and_go_and_no_write_is_lost(start_cairn, tmp_path, monkeypatch):
    def shard_workers():
        children = [child for node in nodes for child in psutil.Process(node.pid).children()]
        return [child for child in children if "cairn.node.shard_worker" in child.cmdline()]

    def logs():
        files = [file for node in nodes for file in (node.directory / "process-logs").iterdir()]
        return "".join(file.read_text() for file in files)

    async def write_until(check):
        async def step():
            await notes.write()
            return check()

        await eventually(step, 120)

    busy = tmp_path / "busy"
    (tmp_path / "sitecustomize.py").write_text(BUSY_WHILE_A_FILE_EXISTS.format(busy=str(busy)))
    monkeypatch.setenv("PYTHONPATH", str(tmp_path))
    server = start_cairn(nodes=3, shards=6, settings={"processes.shard_workers": "0"})
    await healthy(server)
    nodes, notes = server.nodes(), await Notes(server).register(6)
    engines = [node.directory / "engines" / "1" for node in nodes]
    assert len(shard_workers()) == 3

    busy.touch()
    await write_until(lambda: all(engine.exists() for engine in engines))
    await write_until(lambda: logs().count("/shard1 after") >= 3)
    assert len(shard_workers()) == 6

    busy.unlink()
    await write_until(lambda: not any(engine.exists() for engine in engines))
    assert len(shard_workers()) == 3
    await healthy(server)
    await notes.check()
    assert "Traceback" not in logs()
