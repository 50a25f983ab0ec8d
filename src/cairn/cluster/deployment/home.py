"""A cluster's directory, of which every machine has a copy. Only `nodes/` holds data.

cairn.toml      the operator's settings
cluster.json    what was fixed at creation, and the latest roster and budget heard of
secrets/        the signing key, the admin secret and the cluster's certificate authority
nodes/NAME/     one node's log, engines, fragments and process logs
"""

import contextlib
import fcntl
import hmac
import os
import time
from collections.abc import Iterator
from pathlib import Path

import msgspec

from cairn.cluster.deployment.roster import Roster
from cairn.storage.errors import UnknownFormat
from cairn.storage.files import sync_directory

FORMAT_VERSION = 5
"""Of the directory and all that is in it. Later formats only add to it, so 1 opens as it is."""
OLDEST_FORMAT = 1
LOCK_RETRY_S = 0.05


class SetupError(Exception):
    """Something that the operator must put right. The message says how."""


class Charter(msgspec.Struct, frozen=True, kw_only=True):
    format: int = FORMAT_VERSION
    cluster_id: str
    server_name: str
    engine: str
    shard_count: int
    has_etcd: bool
    """Otherwise the only storage node keeps an embedded log."""
    is_local: bool
    """Every node runs on this machine, under `cairn up`."""
    is_standby: bool
    """Created empty and without a signing key, to be moved into."""
    is_adopted: bool = False
    """This copy of a standby's charter has the name and shards of the server that moved in."""
    founders: list[str]
    """The storage nodes at creation, which start the log together."""
    budget_bytes: int
    roster: Roster


class _Stamp(msgspec.Struct):
    format: int


class Home:
    def __init__(self, path: Path) -> None:
        self.path = path.resolve()
        self.settings_file = self.path / "cairn.toml"
        self.charter_file = self.path / "cluster.json"
        self.secrets = self.path / "secrets"
        self.key_file = self.secrets / "signing.key"
        self.admin_secret_file = self.secrets / "admin.secret"
        self.pairing_file = self.secrets / "pairing.secret"
        self.farewell_file = self.secrets / "moved.json"
        self.nodes = self.path / "nodes"

    @classmethod
    def around(cls, path: Path) -> "Home":
        """The home at this path, or the one that holds the node at this path."""
        path = Path(os.path.abspath(path))
        for candidate in (path, path.parent.parent) if path.parent.name == "nodes" else (path,):
            if (home := cls(candidate)).charter_file.exists():
                return home
        raise SetupError(f"There is no cluster in {path}. Give --dir, or create one with cairn up.")

    def read_charter(self) -> Charter:
        text = self.charter_file.read_bytes()
        try:
            found = msgspec.json.decode(text, type=_Stamp).format
            if not OLDEST_FORMAT <= found <= FORMAT_VERSION:
                raise SetupError(UnknownFormat(self.path, found, FORMAT_VERSION))
            return msgspec.json.decode(text, type=Charter)
        except msgspec.DecodeError as error:
            raise SetupError(
                f"{self.charter_file} is damaged ({error}). Copy it from another node."
            ) from error

    def write_charter(self, charter: Charter) -> None:
        write_whole(self.charter_file, msgspec.json.format(msgspec.json.encode(charter)) + b"\n")

    def remember(self, roster: Roster, budget_bytes: int) -> None:
        """Keep what the log says. The roster never goes back, though nodes share the file."""
        with self._lock():
            old = self.read_charter()
            newest = max(old.roster, roster, key=lambda each: each.version)
            new = msgspec.structs.replace(old, roster=newest, budget_bytes=budget_bytes)
            if new != old:
                self.write_charter(new)

    def adopt(self, server_name: str, shard_count: int) -> None:
        """Make a standby cluster fit the server that is moving in."""
        with self._lock():
            old = self.read_charter()
            new = msgspec.structs.replace(
                old, server_name=server_name, shard_count=shard_count, is_adopted=True
            )
            if new != old:
                self.write_charter(new)

    def stamp(self) -> None:
        """Call before storing anything, so that no earlier release opens what it would misread."""
        while self.read_charter().format < FORMAT_VERSION:
            try:
                with self._lock():
                    stamped = msgspec.structs.replace(self.read_charter(), format=FORMAT_VERSION)
                    self.write_charter(stamped)
            except BlockingIOError:
                time.sleep(LOCK_RETRY_S)

    def admin_secret(self) -> str:
        return self.admin_secret_file.read_text().strip()

    def watcher_secret(self) -> str:
        """A token that can read the dashboard and the metrics, and nothing else."""
        return hmac.new(self.admin_secret().encode(), b"watcher", "sha256").hexdigest()

    @contextlib.contextmanager
    def _lock(self) -> Iterator[None]:
        descriptor = os.open(self.secrets, os.O_RDONLY)
        try:
            # Never waits, as the holder may be paused. `BlockingIOError` means "try again".
            fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
            yield
        finally:
            os.close(descriptor)


def write_whole(path: Path, content: bytes) -> None:
    """Replace a file that only its owner may read, durably and in one step."""
    scratch = path.with_name(f".{path.name}.{os.getpid()}")
    with open(os.open(scratch, os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o600), "wb") as file:
        file.write(content)
        file.flush()
        os.fsync(file.fileno())
    scratch.replace(path)
    sync_directory(path.parent)
