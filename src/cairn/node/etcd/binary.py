"""Finding an etcd that Cairn can run, and deciding whether it can take over another's data."""

import os
import platform
import re
import shutil
import subprocess
import sys
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple

from cairn.cluster.deployment.home import SetupError, write_whole
from cairn.node.directories import NodeDirectory
from cairn.node.etcd import wal

VERSION_TIMEOUT_S = 30.0
_ADVICE = (
    "In a checkout, run scripts/install-etcd. "
    "Otherwise install Debian's etcd-server, and disable the service that it starts."
)


class Release(NamedTuple):
    major: int
    minor: int
    patch: int

    @classmethod
    def parse(cls, text: str) -> "Release | None":
        found = re.search(r"(\d+)\.(\d+)\.(\d+)", text)
        return cls(*map(int, found.groups())) if found else None

    def __str__(self) -> str:
        return f"{self.major}.{self.minor}.{self.patch}"


OLDEST_RELEASES = {
    4: Release(3, 4, 14),  # Earlier ones crash when a log with a learner is rebuilt.
    5: Release(3, 5, 6),  # Earlier ones can lose committed writes in a crash.
    6: Release(3, 6, 4),  # Earlier ones cannot replay the promotion of a learner.
}
"""By minor version."""
OLDEST_BEFORE_3_6 = Release(3, 5, 26)
"""Earlier ones keep a list of members that 3.6 misreads, so they must be upgraded first."""

_releases: dict[str, tuple[object, Release | None]] = {}


@dataclass(frozen=True, slots=True)
class Etcd:
    path: str
    release: Release


def find_etcd() -> Etcd:
    """The first supported one on the PATH, or else the one beside the `cairn` command."""
    places = [*os.get_exec_path(), str(Path(sys.executable).parent)]
    unfit = []
    for path in dict.fromkeys(filter(None, (shutil.which("etcd", path=each) for each in places))):
        release = _release_of(path)
        if release and release.major == 3 and release >= OLDEST_RELEASES.get(release.minor, (4,)):
            return Etcd(path, release)
        unfit.append(f"{path} is {release}." if release else f"{path} does not give its version.")
    wanted = ", ".join(f"3.{minor} (from {first})" for minor, first in OLDEST_RELEASES.items())
    raise SetupError(" ".join([f"A cluster needs etcd on the PATH: {wanted}.", *unfit, _ADVICE]))


def etcd_environment() -> dict[str, str]:
    """None of ours: etcd obeys proxy variables, and refuses an `ETCD_*` that repeats a flag."""
    environment = {"PATH": os.environ.get("PATH", os.defpath), "GOMAXPROCS": "4"}
    if platform.machine() == "aarch64":
        environment["ETCD_UNSUPPORTED_ARCH"] = "arm64"
    return environment


def succession_obstacle(earlier: Release, new: Release) -> str | None:
    """What to do first, if `new` cannot use data that `earlier` wrote. etcd finds out too late."""
    if new.minor < earlier.minor:
        return f"etcd cannot go back from {earlier} to {new}. Install 3.{earlier.minor} again."
    if new.minor >= OLDEST_BEFORE_3_6.minor + 1 and earlier < OLDEST_BEFORE_3_6:
        return (
            f"etcd cannot go from {earlier} straight to {new}. "
            f"First run every node on 3.5, from {OLDEST_BEFORE_3_6}."
        )
    return None


def stored_obstacle(directory: NodeDirectory, new: Release) -> str | None:
    """What stops this release from starting on the node's own copy of the log."""
    if not wal.files(directory.etcd):
        return None
    try:
        earlier = Release.parse(directory.etcd_release.read_text(errors="replace"))
    except FileNotFoundError:
        earlier = OLDEST_RELEASES[4]  # Until Cairn 0.4, which notes it, only etcd 3.4 could start.
    # A damaged note must not keep the node out for good. etcd still makes its own check.
    return succession_obstacle(earlier, new) if earlier else None


def note_release(directory: NodeDirectory, release: Release) -> None:
    directory.log.mkdir(exist_ok=True)
    write_whole(directory.etcd_release, f"{release}\n".encode())


def _release_of(path: str) -> Release | None:
    """Asked again once the file changes, as a package manager may replace it at any time."""
    stat = os.stat(path)
    stamp = stat.st_ino, stat.st_mtime_ns
    if path not in _releases or _releases[path][0] != stamp:
        _releases[path] = stamp, _ask_release(path)
    return _releases[path][1]


def _ask_release(path: str) -> Release | None:
    try:
        printed = subprocess.run(
            [path, "--version"],
            capture_output=True,
            text=True,
            errors="replace",
            env=etcd_environment(),
            timeout=VERSION_TIMEOUT_S,
        ).stdout
    except OSError:
        return None
    return Release.parse(printed.partition("etcd Version:")[2].partition("\n")[0])
