"""The operator of a cluster on other machines. One of its nodes, such as a front, runs here."""

import json
import subprocess
import sys
from pathlib import Path

from sim.servers.processes import environment

_TIMEOUT_SECONDS = 120


class RemoteOperator:
    def __init__(self, directory: Path) -> None:
        self._directory = directory

    def compact(self, keep_newest: int) -> bool:
        result = self._run("compact", "--keep-newest", str(keep_newest))
        return result is not None and result.returncode == 0

    def measure_disk(self) -> tuple[int, int] | None:
        """The nodes' own figures, as their disks are out of reach."""
        result = self._run("status", "--json")
        status = json.loads(result.stdout) if result and result.stdout.startswith("{") else {}
        return (status["disk_bytes"], status["budget_bytes"]) if status.get("disk_bytes") else None

    def _run(self, *arguments: str) -> subprocess.CompletedProcess[str] | None:
        program = Path(sys.executable).parent / "cairn"
        try:
            return subprocess.run(
                [program, *arguments, "--dir", self._directory],
                capture_output=True,
                text=True,
                env=environment(),
                timeout=_TIMEOUT_SECONDS,
                check=False,
            )
        except subprocess.TimeoutExpired:
            return None
