"""Directories that one running process holds: a node's, and that of `cairn up`."""

import contextlib
import errno
import fcntl
import os
import re
import shutil
import time
from pathlib import Path

import psutil

from cairn.cluster.deployment.home import Home, SetupError, write_whole
from cairn.cluster.deployment.reports import SET_ASIDE
from cairn.runtime.clock import monotonic_s

MAX_SOCKET_PATH_BYTES = 100
LOCK_PATIENCE_S = 1.0
"""Others take the lock for an instant, to see whether it is held."""
_PASSING_ERRORS = {errno.ENOSPC, errno.EDQUOT, errno.ENOMEM, errno.ENOENT}
"""A full disk can still be read, and a directory that is gone is noticed by its lock."""
_MARK = re.compile(r"[\w-]+ of cluster \w+\n")


class RunDirectory:
    """Private to the owner. It holds a lock, sockets and this run's keys."""

    def __init__(self, parent: Path) -> None:
        self.path = parent / "run"
        self._lock_file = self.path / "pid"
        self._descriptor: int | None = None

    def claim(self) -> None:
        """Hold the directory until this process ends."""
        self.path.mkdir(mode=0o700, parents=True, exist_ok=True)
        descriptor = os.open(self._lock_file, os.O_RDWR | os.O_CREAT, 0o600)
        deadline = monotonic_s() + LOCK_PATIENCE_S
        while not _try_lock(descriptor, fcntl.LOCK_EX):
            if monotonic_s() > deadline:
                raise SetupError(f"{self.path.parent} is in use by process {self.holder()}.")
            time.sleep(0.02)
        os.write(descriptor, b"%10d\n" % os.getpid())

    def holder(self) -> int | None:
        try:
            with self._lock_file.open("rb") as file:
                return None if _try_lock(file.fileno(), fcntl.LOCK_SH) else int(file.read())
        except (FileNotFoundError, ValueError):
            return None

    def is_awake(self) -> bool:
        """Whether a process holds the directory and is not paused."""
        try:
            pid = self.holder()
            return pid is not None and psutil.Process(pid).status() != psutil.STATUS_STOPPED
        except psutil.NoSuchProcess:
            return False

    def socket_path(self, name: str) -> str:
        """A path that is short enough for a socket. It is valid while this process lives."""
        if len(os.fsencode(self.path / name)) <= MAX_SOCKET_PATH_BYTES:
            return str(self.path / name)
        if self._descriptor is None:
            self._descriptor = os.open(self.path, os.O_PATH)
        return f"/proc/{os.getpid()}/fd/{self._descriptor}/{name}"


class NodeDirectory:
    def __init__(self, home: Home, name: str) -> None:
        self.path = home.nodes / name
        self.run = RunDirectory(self.path)
        self.log = self.path / "log"
        self.etcd = self.log / "etcd"
        self.etcd_release = self.log / "etcd-release"
        self.etcd_wiped = self.log / "etcd-wiped"
        self.ledger = self.log / "ledger"
        self.engines = self.path / "engines"
        self.vault = self.path / "vault"
        self.process_logs = self.path / "process-logs"
        self.declared_lost = self.path / "declared-lost"
        self.set_aside = self.path / SET_ASIDE

    def check_belonging(self, cluster_id: str) -> None:
        """Refuse another cluster's or another node's data. An unmarked directory becomes ours.

        So does one whose mark is damaged, as a loss of power can leave a copied file empty.
        """
        mark, own = self.path / "belongs-to", f"{self.path.name} of cluster {cluster_id}"
        found = mark.read_text(errors="replace") if mark.exists() else ""
        if not _MARK.fullmatch(found):
            write_whole(mark, f"{own}\n".encode())
        elif (found := found.strip()) != own:
            raise SetupError(
                f"{self.path} holds the data of {found}, but this is {own}. Put the right "
                "directory there, or empty this one, which the other nodes will then refill."
            )

    def clear_for_successor(self, cluster_id: str) -> None:
        """Erase all but the fragments and the ledger, of which no other copy may be sound.

        Neither is believed without its checksums, so an old or damaged one does no harm.
        """
        with contextlib.suppress(OSError):  # It is on another machine, or its disk is dead.
            self.check_belonging(cluster_id)
        self.clear_all_but({self.vault, self.log, self.ledger, self.set_aside, self.declared_lost})

    def clear_data(self) -> None:
        """Of a node that the cluster no longer needs. Each folder may be a disk's mount point."""
        for folder in (self.log, self.engines, self.vault):
            _clear(folder, set())

    def clear_all_but(self, kept: set[Path]) -> None:
        for folder in (self.path, self.log):
            _clear(folder, kept)

    def require_usable(self) -> None:
        """Refuse a disk that is dead or has turned read-only. This needs no room on it."""
        try:
            os.utime(self.run.path)
        except OSError as error:
            if error.errno not in _PASSING_ERRORS:
                raise SetupError(
                    f"{self.path} cannot be written to: {error.strerror}. Mend or replace its "
                    "disk, and start the node again."
                ) from error

    def has_fragments(self) -> bool:
        return any(self.vault.glob("[!.]*/*"))


def _clear(folder: Path, kept: set[Path]) -> None:
    with contextlib.suppress(OSError):
        for path in set(folder.iterdir()) - kept:
            shutil.rmtree(path, ignore_errors=True) if path.is_dir() else path.unlink()


def _try_lock(descriptor: int, kind: int) -> bool:
    try:
        fcntl.flock(descriptor, kind | fcntl.LOCK_NB)
    except BlockingIOError:
        return False
    return True
