"""A folder for shards that are opened in the clear, which goes however the command ends."""

import contextlib
import fcntl
import os
import shutil
import subprocess
import tempfile
from collections.abc import Iterator
from pathlib import Path

_PREFIX = ".scratch-cairn-"
_CLEANER = 'trap "" HUP INT TERM; echo; read -r _; rm -rf -- "$0"'
"""It reads until this process has ended, and so also cleans up after a kill."""


@contextlib.contextmanager
def scratch_folder(parent: Path | None) -> Iterator[Path]:
    parent = parent or Path(tempfile.gettempdir())
    _remove_abandoned(parent)
    folder = Path(tempfile.mkdtemp(prefix=_PREFIX, dir=parent))
    command, pipe = ["/bin/sh", "-c", _CLEANER, str(folder)], subprocess.PIPE
    with (
        _locked(folder, fcntl.LOCK_EX),
        subprocess.Popen(command, stdin=pipe, stdout=pipe, start_new_session=True) as cleaner,
    ):
        try:
            if cleaner.stdout:
                cleaner.stdout.readline()  # From here on it ignores signals.
            yield folder
        finally:
            shutil.rmtree(folder, ignore_errors=True)


def _remove_abandoned(parent: Path) -> None:
    """After a loss of power. A folder is locked before anything is put in it."""
    for folder in parent.glob(f"{_PREFIX}*"):
        with contextlib.suppress(OSError), _locked(folder, fcntl.LOCK_EX | fcntl.LOCK_NB):
            if folder.lstat().st_uid == os.geteuid() and any(folder.iterdir()):
                shutil.rmtree(folder)


@contextlib.contextmanager
def _locked(folder: Path, kind: int) -> Iterator[None]:
    descriptor = os.open(folder, os.O_RDONLY | os.O_DIRECTORY | os.O_NOFOLLOW)
    try:
        fcntl.flock(descriptor, kind)
        yield
    finally:
        os.close(descriptor)
