"""The operator of a cluster on other machines. One of its nodes, such as a front, runs here."""

import json
import subprocess
import sys
from pathlib import Path

from sim.matrix.signing import Json
from sim.promises.rig import admin_token
from sim.servers.processes import environment

_TIMEOUT_SECONDS = 120


class RemoteOperator:
    def __init__(self, directory: Path) -> None:
        self._directory = directory

    def compact(self, keep_newest: int) -> bool:
        result = self._run("compact", "--keep-newest", str(keep_newest))
        return result is not None and result.returncode == 0

    def token(self) -> str:
        return admin_token(self._directory)

    def measure_disk(self) -> tuple[int, int] | None:
        """The nodes' own figures, as their disks are out of reach."""
        status = self._report("status")
        return (status["disk_bytes"], status["budget_bytes"]) if status.get("disk_bytes") else None

    def follow_move(self, directory: Path) -> bool:
        """Turn to the cluster in `directory`, if the server has moved there."""
        if has_moved := bool(RemoteOperator(directory)._report("move", "status").get("is_active")):
            self._directory = directory
        return has_moved

    def _report(self, *arguments: str) -> Json:
        result = self._run(*arguments, "--json")
        return dict(json.loads(result.stdout)) if result and result.stdout.startswith("{") else {}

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
