"""A cluster's directory, of which every machine has a copy. Only `nodes/` holds data.

cairn.toml      the operator's settings
cluster.json    what was fixed at creation, and the latest roster and budget heard of
cluster.spare   the same again, which is read if that is damaged
secrets/        the signing key, the admin secret, and the keys that open the internal ports
nodes/NAME/     one node's log, engines, fragments and process logs
"""

import contextlib
import errno
import fcntl
import hmac
import json
import logging
import os
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any
from zlib import crc32

import msgspec

from cairn.cluster.deployment.key_file import digest_key, digest_to_keep, key_line
from cairn.cluster.levels import FIRST_FORMAT_WITH_LEVELS, FIRST_LEVEL, NEWEST_LEVEL
from cairn.cluster.roster import Roster
from cairn.storage.errors import UnknownFormat
from cairn.storage.files import sync_directory

logger = logging.getLogger(__name__)

OLDEST_FORMAT = 1
FIRST_FORMAT_WITH_MARK = 5
"""Of having run."""
LOCK_RETRY_S = 0.05


class SetupError(Exception):
    """Something that the operator must put right. The message says how."""


@contextlib.contextmanager
def explaining_a_full_disk(directory: Path) -> Iterator[None]:
    try:
        yield
    except OSError as error:
        if error.errno not in (errno.ENOSPC, errno.EDQUOT):
            raise
        raise SetupError(
            f"The disk of {directory} is full. Free some space there, without deleting any of "
            "Cairn's files, and start again."
        ) from error


class Charter(msgspec.Struct, frozen=True, kw_only=True):
    format: int = FIRST_FORMAT_WITH_LEVELS
    """Of the directory and all that is in it: the cluster's level, as last heard of."""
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
    has_run: bool = False
    """The log has started. Empty nodes are then missing disks, and no new cluster."""
    key_digest: str = ""
    """Of the signing key. A standby has none until it is handed the key."""
    founders: list[str]
    """The storage nodes at creation, which start the log together."""
    budget_bytes: int
    roster: Roster


class DamagedCharter(SetupError):
    def __init__(self, path: Path, reason: object) -> None:
        super().__init__(
            f"{path} is damaged ({reason}). Copy it from another node. "
            'If there is none, put it right and delete its "checksum".'
        )


class _Stamp(msgspec.Struct):
    format: int
    checksum: str | None = None
    """Of the rest of the file. Formats before 5 have none."""


class Home:
    def __init__(self, path: Path) -> None:
        self.path = path.resolve()
        self.settings_file = self.path / "cairn.toml"
        self.charter_file = self.path / "cluster.json"
        self.spare_charter_file = self.path / "cluster.spare"
        self.secrets = self.path / "secrets"
        self.key_file = self.secrets / "signing.key"
        self.admin_secret_file = self.secrets / "admin.secret"
        self.admin_trust_file = self.secrets / "admin.since"
        """Names the last list of keys for which the admin secret was replaced."""
        self.pairing_file = self.secrets / "pairing.secret"
        self.farewell_file = self.secrets / "moved.json"
        self.synapse_file = self.secrets / "synapse.json"
        self.nodes = self.path / "nodes"
        self._last_parsed: tuple[bytes, Charter] | None = None

    @classmethod
    def around(cls, path: Path) -> "Home":
        """The home at this path, or the one that holds the node at this path."""
        path = Path(os.path.abspath(path))
        for candidate in (path, path.parent.parent) if path.parent.name == "nodes" else (path,):
            if (home := cls(candidate)).charter_file.exists():
                return home
        raise SetupError(f"There is no cluster in {path}. Give --dir, or create one with cairn up.")

    def read_charter(self) -> Charter:
        try:
            return self._read_charter(self.charter_file)
        except DamagedCharter:
            with contextlib.suppress(SetupError, OSError):
                return self._read_charter(self.spare_charter_file)
            raise

    def _read_charter(self, path: Path) -> Charter:
        """Every process reads the file twice a second, and it seldom changes."""
        text, last = path.read_bytes(), self._last_parsed
        if last is None or last[0] != text:
            last = self._last_parsed = text, self._parse_charter(path, text)
        return last[1]

    def _parse_charter(self, path: Path, text: bytes) -> Charter:
        try:
            stamp = msgspec.json.decode(text, type=_Stamp)
            if not OLDEST_FORMAT <= stamp.format <= NEWEST_LEVEL:
                # A later release may sum differently, so only a sum that fits shows damage.
                fields, known = msgspec.json.decode(text), range(OLDEST_FORMAT, NEWEST_LEVEL + 1)
                if any(stamp.checksum == _checksum({**fields, "format": each}) for each in known):
                    raise DamagedCharter(path, "its format has changed")
                raise SetupError(UnknownFormat(self.path, stamp.format, NEWEST_LEVEL))
            if stamp.checksum not in (None, _checksum(msgspec.json.decode(text))):
                raise DamagedCharter(path, "it does not match its checksum")
            return msgspec.json.decode(text, type=Charter)
        except (msgspec.DecodeError, UnicodeDecodeError) as error:
            raise DamagedCharter(path, error) from error

    def write_charter(self, charter: Charter) -> None:
        fields = msgspec.to_builtins(charter)
        text = msgspec.json.encode({"checksum": _checksum(fields), **fields})
        for path in (self.charter_file, self.spare_charter_file):
            write_whole(path, msgspec.json.format(text) + b"\n")

    def mend_charter(self) -> None:
        """Write both copies again from the better one, if they differ."""
        with contextlib.suppress(FileNotFoundError):
            if self.charter_file.read_bytes() == self.spare_charter_file.read_bytes():
                return
        with contextlib.suppress(BlockingIOError), self.lock():
            try:
                charter = self._read_charter(self.charter_file)
            except DamagedCharter:
                charter = self.read_charter()
                logger.warning("%s is damaged, or was edited. Putting it back.", self.charter_file)
            self.write_charter(charter)

    def note_run(self) -> None:
        with self.lock():
            self.write_charter(msgspec.structs.replace(self.read_charter(), has_run=True))

    def note_level(self, level: int) -> None:
        with self.lock():
            if (charter := self.read_charter()).format < level:
                self.write_charter(msgspec.structs.replace(charter, format=level))

    def note_key(self, content: bytes) -> None:
        if self.read_charter().key_digest != (digest := digest_key(content)):
            with self.lock():
                self.write_charter(msgspec.structs.replace(self.read_charter(), key_digest=digest))

    def remember(self, roster: Roster, budget_bytes: int) -> None:
        """Keep what the log says. The roster never goes back, though nodes share the file."""
        with self.lock():
            old = self.read_charter()
            newest = max(old.roster, roster, key=lambda each: each.version)
            new = msgspec.structs.replace(old, roster=newest, budget_bytes=budget_bytes)
            if new != old:
                self.write_charter(new)

    def adopt(self, server_name: str, shard_count: int) -> None:
        """Make a standby cluster fit the server that is moving in."""
        with self.lock():
            old = self.read_charter()
            new = msgspec.structs.replace(
                old, server_name=server_name, shard_count=shard_count, is_adopted=True
            )
            if new != old:
                self.write_charter(new)

    def stamp(self) -> None:
        """Call before storing anything, so that no earlier release opens what it would misread.

        Secrets that cannot be used are refused first, and the format is then left as it was.
        """
        self._amend(self._with_key_digest)
        with contextlib.suppress(FileNotFoundError):
            self.read_key()
        with contextlib.suppress(FileNotFoundError):
            self.admin_secret()
        self._amend(self._stamped)

    def _with_key_digest(self, charter: Charter) -> Charter:
        if charter.is_standby:
            return charter
        with contextlib.suppress(FileNotFoundError):
            digest = digest_to_keep(self.key_file.read_bytes(), charter.key_digest)
            return msgspec.structs.replace(charter, key_digest=digest)
        return charter

    def _amend(self, amended: Callable[[Charter], Charter]) -> None:
        while (found := self.read_charter()) != amended(found):
            try:
                with self.lock():
                    self.write_charter(amended(self.read_charter()))
            except BlockingIOError:
                time.sleep(LOCK_RETRY_S)

    def _stamped(self, charter: Charter) -> Charter:
        # An earlier release left no mark, and empty nodes may be mounts that are missing.
        has_run = charter.has_run or charter.format < FIRST_FORMAT_WITH_MARK
        level = max(charter.format, FIRST_LEVEL)
        return msgspec.structs.replace(charter, format=level, has_run=has_run)

    def has_other_key(self) -> bool:
        """Whether the file holds a sound key, but not the one on record."""
        try:
            line = key_line(content := self.key_file.read_bytes())
        except (FileNotFoundError, ValueError):
            return False
        return digest_to_keep(content, self.read_charter().key_digest) != digest_key(line)

    def read_key(self) -> bytes:
        """The signing key's line. `FileNotFoundError` means a standby, or one that has moved."""
        line = self.parse_key()
        if self.has_other_key():
            may_adopt = self.read_charter().format < FIRST_FORMAT_WITH_LEVELS
            is_mended = "If it held several keys, and you have removed some, run cairn key adopt."
            raise SetupError(
                f"{self.key_file} is damaged, or is not this server's key. "
                "Copy it from another node, or from a backup."
                + (f" {is_mended}" if may_adopt else "")
            )
        return line

    def adopt_key(self) -> None:
        """Only format 5 recorded a file that it could not read, and so could not sign with."""
        if self.has_other_key() and self.read_charter().format >= FIRST_FORMAT_WITH_LEVELS:
            raise SetupError(
                "This server has signed with another key. Copy that from another node, or from a "
                "backup. To change the key, use cairn key rotate."
            )
        self.note_key(self.parse_key())

    def parse_key(self) -> bytes:
        try:
            return key_line(self.key_file.read_bytes())
        except ValueError:
            raise SetupError(
                f"{self.key_file} is damaged, or is not a signing key. It must be one line of "
                "UTF-8 text: ed25519, a version and a base64 seed. Copy it from another node, or "
                "from a backup. Of several keys keep the first, and list the rest in "
                "federation.old_keys."
            ) from None

    def admin_secret(self) -> str:
        secret = self.admin_secret_file.read_text("utf-8-sig", "surrogateescape").strip()
        if not secret.isprintable():
            raise SetupError(f"{self.admin_secret_file} must be one line of UTF-8 text.")
        return secret

    def replace_admin_secret(self, secret: str) -> None:
        """A file that the operator has emptied or deleted lets nobody in, and is left so."""
        if self.admin_secret_file.exists() and self.admin_secret() not in ("", secret):
            write_whole(self.admin_secret_file, f"{secret}\n".encode())

    def watcher_secret(self) -> str:
        """A token that can read the dashboard and the metrics, and nothing else.

        There is none while the admin secret is empty, as anyone could derive it.
        """
        secret = self.admin_secret()
        return secret and hmac.new(secret.encode(), b"watcher", "sha256").hexdigest()

    @contextlib.contextmanager
    def lock(self) -> Iterator[None]:
        descriptor = os.open(self.secrets, os.O_RDONLY)
        try:
            # Never waits, as the holder may be paused. `BlockingIOError` means "try again".
            fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
            yield
        finally:
            os.close(descriptor)


def _checksum(fields: dict[str, Any]) -> str:
    rest = {name: value for name, value in fields.items() if name != "checksum"}
    return f"{crc32(json.dumps(rest, sort_keys=True).encode()):08x}"


def write_whole(path: Path, content: bytes) -> None:
    """Replace a file that only its owner may read, durably and in one step."""
    scratch = path.with_name(f".{path.name}.{os.getpid()}")
    with open(
        os.open(scratch, os.O_WRONLY | os.O_CREAT | os.O_TRUNC | os.O_NOFOLLOW, 0o600), "wb"
    ) as file:
        if os.geteuid() == 0:
            _leave_to_owner(file.fileno(), path)
        file.write(content)
        file.flush()
        os.fsync(file.fileno())
    scratch.replace(path)
    sync_directory(path.parent)


def _leave_to_owner(descriptor: int, path: Path) -> None:
    """After a command under sudo, the user whose private directory it is must still read it."""
    folder = path.parent.stat()
    if path.exists():
        model = path.stat()
    elif not folder.st_mode & 0o077:
        model = folder
    else:
        return
    if model.st_uid and model.st_uid == folder.st_uid:
        with contextlib.suppress(PermissionError):  # On a network disk, root may be nobody.
            os.fchown(descriptor, model.st_uid, model.st_gid)
