"""Scratch files that count against the budget.

They have names, under the node's directory, so that the governor measures them and makes room.
"""

import shutil
import tempfile
from pathlib import Path
from typing import IO

from cairn.cluster.directory import Pressure
from cairn.cluster.front import Front
from cairn.cluster.site import Site
from cairn.protocol.errors import MatrixError, retry_later

BUDGET_SHARE = 0.05
"""For all of a front's files. It fits in the margin above the use at which uploads stop."""
RETRY_MS = 30_000


class NeverFits(MatrixError):
    """The file alone passes the share, so only a larger budget would help."""


class Scratch:
    def __init__(self, front: Front) -> None:
        self._front = front
        self._sizes: dict[Path, int] = {}
        self._directory = front.service(Site).access.home.nodes / f"{front.name}-scratch"
        shutil.rmtree(self._directory, ignore_errors=True)

    def create(self) -> IO[bytes]:
        """Call `remove` once nothing has the file open or mapped."""
        self._directory.mkdir(parents=True, exist_ok=True)
        file = tempfile.NamedTemporaryFile(dir=self._directory, delete=False)  # noqa: SIM115
        self._sizes[Path(file.name)] = 0
        return file

    def write(self, file: IO[bytes], data: bytes) -> None:
        view = self._front.cluster.view
        most = BUDGET_SHARE * view.budget_bytes - len(data)
        if self._sizes[Path(file.name)] > most:
            reason = "That room's state is too large for the disk budget"
            raise NeverFits(429, "M_LIMIT_EXCEEDED", reason, {"retry_after_ms": RETRY_MS})
        if sum(self._sizes.values()) > most or view.pressure >= Pressure.NO_UPLOADS:
            raise retry_later("The disk budget has no space for that room's state", RETRY_MS)
        self._sizes[Path(file.name)] += file.write(data)

    def remove(self, name: str) -> None:
        del self._sizes[Path(name)]
        Path(name).unlink(missing_ok=True)
