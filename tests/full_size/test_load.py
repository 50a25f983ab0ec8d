"""The loader fills a server that was started for it, and cannot fill any other."""

import subprocess
import sys
from pathlib import Path

from sim.clients import Client
from sim.target import Target


def run_loader(cairn):
    arguments = ["--dir", cairn.data, "--anchors=300000", "--blobs=100"]
    command = [sys.executable, "-m", "tests.full_size.load", *arguments]
    return subprocess.run(command, cwd=Path(__file__).parents[2], check=False).returncode


async def test_a_loaded_server_serves_and_verifies(start_cairn, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setenv("PYTHONPATH", str(Path(__file__).parent / "hook"))
        cairn = start_cairn(shards=2)
        assert run_loader(cairn) == 0
    cairn.stop()
    cairn.start()
    assert run_loader(cairn) != 0
    ada = await Client(Target.of(cairn)).register("ada")
    await ada.send(await ada.create_room(), {"msgtype": "m.text", "body": "hello"})
    ada.close()
    verdict = cairn.report("verify")
    assert verdict["ok"]
    assert verdict["blobs"] > 104
    assert cairn.status()["nodes"][0]["disk"]["vault"] > 300_000 * 12 + 100 * 27_000
