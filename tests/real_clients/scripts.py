"""Runs the programs in `js/`, and calls their commands."""

import asyncio
import contextlib
import json
import shutil
from pathlib import Path

HERE = Path(__file__).parent
PATIENCE_SECONDS = 120


class Script:
    """`await script.drop_room_key(room_id)` runs its command `dropRoomKey`."""

    def __init__(self, process, log):
        self._process = process
        self._log = log

    def __getattr__(self, name):
        first, *rest = name.split("_")
        return lambda *arguments: self._call(first + "".join(map(str.title, rest)), *arguments)

    async def _call(self, *command):
        self._process.stdin.write(json.dumps(command).encode() + b"\n")
        try:
            line = await asyncio.wait_for(self._process.stdout.readline(), PATIENCE_SECONDS)
        except TimeoutError:
            line = b""
        reply = json.loads(line) if line else {"error": "no answer"}
        assert "error" not in reply, f"{str(command)[:300]}: {reply['error']}\nSee {self._log}"
        return reply["result"]


@contextlib.asynccontextmanager
async def running_script(name, log):
    node = shutil.which("node")
    assert node and (HERE / "node_modules").is_dir(), "Run scripts/install-clients first."
    with log.open("wb") as errors:
        process = await asyncio.create_subprocess_exec(
            node,
            HERE / "js" / name,
            stdin=asyncio.subprocess.PIPE,
            stdout=asyncio.subprocess.PIPE,
            stderr=errors,
            limit=1 << 24,
        )
    try:
        yield Script(process, log)
    finally:
        process.stdin.close()
        try:
            await asyncio.wait_for(process.wait(), 5)
        except TimeoutError:
            process.kill()
            await process.wait()
