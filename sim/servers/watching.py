"""Following `cairn status --json --watch`. A new process for each report would keep a core busy."""

import json
import subprocess
import threading
import time
from collections.abc import Generator, Sequence
from pathlib import Path
from typing import Any

from sim.servers.processes import environment

SILENCE_S = 60.0
RESTART_REST_S = 1.0


def watch_status(
    program: Sequence[str | Path], directory: Path
) -> Generator[dict[str, Any], None, None]:
    """Reports as they come, until it is closed. `program` is the command that runs `cairn`.

    If the command ends or falls silent, this gives `no_status`, and then starts it again.
    """
    command = [*program, "status", "--json", "--watch", "--dir", directory]
    while True:
        said = ""
        with subprocess.Popen(
            command,
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            env=environment(),
            text=True,
        ) as child:
            try:
                while line := _next_line(child):
                    if line.startswith("{") and line.endswith("\n"):
                        yield json.loads(line)
                    else:
                        said += line
            finally:
                child.kill()
        yield no_status(said)
        time.sleep(RESTART_REST_S)


def no_status(said: str) -> dict[str, Any]:
    """Stands for the report of a command that failed with these words."""
    verdicts = {"ready": False, "healthy": False, "can_lose": 0}
    return verdicts | {"problems": [said[-300:]], "nodes": [], "placement": []}


def _next_line(child: subprocess.Popen[str]) -> str:
    (timer := threading.Timer(SILENCE_S, child.kill)).start()
    try:
        return child.stdout.readline() if child.stdout else ""
    finally:
        timer.cancel()
