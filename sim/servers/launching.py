"""Starting a server for one measurement, on cores of its own."""

import contextlib
import os
import shutil
import tempfile
from collections.abc import Callable, Iterator
from pathlib import Path

from sim.servers.homeserver import Homeserver
from sim.servers.processes import LaunchError


@contextlib.contextmanager
def launched(
    server_in: Callable[[Path], Homeserver], directory: Path | None, core_count: int | None
) -> Iterator[Homeserver]:
    """The server gets the first `core_count` of our cores, and this process keeps any others."""
    with contextlib.ExitStack() as running:
        if directory is None:
            directory = Path(tempfile.mkdtemp(prefix="sim-"))
            directory.chmod(0o711)  # PostgreSQL may run as another user.
            running.callback(shutil.rmtree, directory, ignore_errors=True)
        elif directory.exists() and any(directory.iterdir()):
            raise LaunchError(f"{directory} is not empty")
        cores = sorted(os.sched_getaffinity(0))
        os.sched_setaffinity(0, cores[:core_count])
        server = running.enter_context(server_in(directory))
        os.sched_setaffinity(0, cores[core_count:] or cores)
        yield server
