"""`cairn status` does not call a server healthy over a damaged room, nor hide too small a disk."""

import asyncio
import json
import shutil
import subprocess
import sys
import textwrap
from pathlib import Path

from tests.operations.watching import Metrics, watcher_token
from tests.rigs.waiting import eventually

PLANTED_DAMAGE = """
    import os
    from cairn.rooms.compaction import verifying

    verifying.problems = lambda *_: ["Planted"] * os.path.exists(os.environ["DAMAGE_FILE"])
"""


async def test_a_damaged_room_is_named_until_it_passes(
    start_cairn, new_user, tmp_path, monkeypatch
):
    (tmp_path / "sitecustomize.py").write_text(textwrap.dedent(PLANTED_DAMAGE))
    (flag := tmp_path / "damaged").touch()
    monkeypatch.setenv("PYTHONPATH", str(tmp_path))
    monkeypatch.setenv("DAMAGE_FILE", str(flag))
    cairn = start_cairn(shards=2)
    room_id = await (await new_user(cairn)).create_room()
    await asyncio.to_thread(cairn.run, "verify", check=False)

    def shown():
        text = cairn.run("status").stdout
        return "not known" not in text and text

    text = await eventually(shown)
    assert "is degraded" in text
    assert "but damage was found in 1 room" in text
    assert room_id in text
    assert Metrics(cairn.client_url, watcher_token(cairn)).total("healthy") == 0

    # From a machine on which no node runs.
    elsewhere = shutil.copytree(cairn.data, tmp_path / "copy", ignore=lambda *_: ["nodes", "run"])

    def degraded_from_elsewhere():
        command = [Path(sys.executable).parent / "cairn", "status", "--json", "--dir", elsewhere]
        status = json.loads(subprocess.run(command, capture_output=True).stdout)
        return status["ready"] and not status["healthy"] and status

    status = await eventually(degraded_from_elsewhere)
    assert status["history"] is None
    assert room_id in "".join(status["warnings"])

    flag.unlink()
    await asyncio.to_thread(cairn.run, "verify")
    assert cairn.status()["healthy"]


async def test_a_budget_that_the_disk_cannot_hold_is_pointed_out(start_cairn):
    cairn, warning = start_cairn(shards=2, budget="100MB"), "but the disks have room for"
    assert warning not in "".join(cairn.status()["warnings"])
    size = str(2 * shutil.disk_usage(cairn.data).total)
    await eventually(lambda: warning in cairn.run("budget", "set", size).stderr)
    await eventually(lambda: warning in "".join(cairn.status()["warnings"]))
