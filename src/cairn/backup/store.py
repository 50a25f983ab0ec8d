"""A directory of backups of one server.

backup.json           the format, which server this is, and the salt of any recovery key
points/TIME           one backup: each shard's head and blobs, the signing key and the settings
points/.order         their names in the order of writing, since a clock may have been wrong
increments/TIME/N     what a continuous backup has added to that point, an instant in each file
blobs/CLUSTER/NAME    shared by all backups of a cluster, since a blob never changes

A sound file is never replaced. If a cluster that was put back from a copy has other bytes under a
name, its backups go on in `blobs/CLUSTER+1`, and so on.

A point is written last, so one that is there is complete. Only `backup.json` is never encrypted.
"""

import asyncio
import contextlib
import fcntl
import os
import secrets
import shutil
from collections.abc import Iterator, Sequence
from datetime import UTC, datetime
from hashlib import blake2b
from itertools import pairwise
from pathlib import Path

import msgspec
from nacl.exceptions import CryptoError
from nacl.secret import Aead

from cairn.backup.files import (
    KEY_VARIABLE,
    SALT_BYTES,
    Damaged,
    cipher_for,
    read_checked,
    write_checked,
)
from cairn.cluster.deployment.home import SetupError, write_whole
from cairn.cluster.directory import Head, Manifest
from cairn.storage.errors import UnknownFormat
from cairn.storage.files import sync_directory
from cairn.storage.vault import BlobMissing, Vault

FORMAT_VERSION = 2
"""Format 1 is the same, and never encrypted."""
SERIES_SPACING_MS = 24 * 3600 * 1000
_FOREIGN_NAMES = {"lost+found"}
"""What a new file system starts with."""


def name_of_instant(instant_ms: int) -> str:
    instant = datetime.fromtimestamp(instant_ms // 1000, UTC)
    return f"{instant:%Y-%m-%dT%H%M%S}.{instant_ms % 1000:03d}Z"


class ShardCopy(msgspec.Struct, frozen=True):
    """All of a shard's records are in the manifest's blobs, so it needs no log."""

    head: Head
    manifest: Manifest
    catalogue: dict[str, int] = {}
    """The other blobs that the shard's rows name, and their sizes."""

    def blobs(self) -> set[str]:
        return self.manifest.blobs() | self.catalogue.keys()


class Point(msgspec.Struct, frozen=True, kw_only=True):
    """The server at one instant."""

    data_format: int
    """That of the cluster's directory."""
    taken_ms: int
    cluster_id: str
    """As in the name of the directory that has its blobs."""
    server_name: str
    last_epoch: int
    shards: list[ShardCopy]
    signing_key: bytes
    rotations: bytes | None
    settings: bytes
    series: str = ""
    """The same for the points of a continuous backup that follow from one another."""
    extended_ms: int = 0
    """The instant of its last increment, once those have been added to it."""

    @property
    def instant_ms(self) -> int:
        return self.extended_ms or self.taken_ms

    @property
    def name(self) -> str:
        return name_of_instant(self.taken_ms)

    def blobs(self) -> set[str]:
        return set[str]().union(*(shard.blobs() for shard in self.shards))

    def archived_bytes(self) -> int:
        return sum(self.archived_by_shard())

    def archived_by_shard(self) -> list[int]:
        return [s.manifest.snapshot_bytes + s.manifest.segment_bytes() for s in self.shards]

    def catalogued_bytes(self) -> int:
        return sum(sum(shard.catalogue.values()) for shard in self.shards)


class Growth(msgspec.Struct, array_like=True, frozen=True):
    """The next records of one shard."""

    index: int
    head: Head
    records: list[bytes]
    catalogue: dict[str, int | None]
    """The blobs that they list, with their sizes, and those that they drop."""


class Increment(msgspec.Struct, frozen=True):
    """From one instant to the next."""

    taken_ms: int
    rotations: bytes | None
    growths: list[Growth]


class _Label(msgspec.Struct, frozen=True):
    format: int
    server_name: str = ""
    key_digest: str = ""
    salt: bytes = b""
    key_check: bytes = b""
    """An empty message under the recovery key, which tells a wrong key from damage."""


class BlobFiles(Vault):
    """One cluster's blobs as plain files: a `Vault`, so that the usual restore path reads it."""

    def __init__(self, path: Path, cipher: Aead | None) -> None:
        self._path = path
        self._cipher = cipher

    def with_writes_in_memory(self) -> "UnwrittenBlobs":
        return UnwrittenBlobs(self._path, self._cipher)

    def parity_cost(self) -> float:
        return 1.0

    async def put(self, name: str, data: bytes) -> None:
        await asyncio.to_thread(write_checked, self._path / name, data, self._cipher)

    async def read(self, name: str, offset: int = 0, length: int | None = None) -> bytes:
        try:
            data = await asyncio.to_thread(read_checked, self._path / name, self._cipher)
        except FileNotFoundError:
            raise BlobMissing(str(self._path / name)) from None
        return data[offset : None if length is None else offset + length]

    async def delete(self, names: Sequence[str]) -> None:
        for name in names:
            (self._path / name).unlink(missing_ok=True)

    async def names(self, folder: str) -> set[str]:
        return {f"{folder}/{path.name}" for path in (self._path / folder).glob("[!.]*")}

    async def mend(self, folder: str, names: Sequence[str]) -> int:
        return len(set(names) - await self.names(folder))

    async def audit(self, name: str) -> int:
        await self.read(name)
        return 0


class UnwrittenBlobs(BlobFiles):
    """For reading a backup, whose directory may be read-only."""

    def __init__(self, path: Path, cipher: Aead | None) -> None:
        super().__init__(path, cipher)
        self.unwritten: dict[str, bytes] = {}

    async def put(self, name: str, data: bytes) -> None:
        self.unwritten[name] = data

    async def read(self, name: str, offset: int = 0, length: int | None = None) -> bytes:
        if name in self.unwritten:
            return self.unwritten[name][offset:][:length]
        return await super().read(name, offset, length)


class Store:
    def __init__(self, path: Path, recovery_key: bytes | None = None) -> None:
        self.path = path.resolve()
        self._recovery_key = recovery_key
        self._cipher: Aead | None = None
        self._label_file = self.path / "backup.json"
        self._points = self.path / "points"
        self._order_file = self._points / ".order"
        self._increments = self.path / "increments"
        self._blobs = self.path / "blobs"

    @property
    def is_encrypted(self) -> bool:
        """Known once `reading` or `writing` has begun."""
        return self._cipher is not None

    def blobs_of(self, cluster_id: str) -> BlobFiles:
        return BlobFiles(self._blobs / cluster_id, self._cipher)

    def latest_branch(self, cluster_id: str, *, is_new: bool = False) -> str:
        """The name under which a cluster's blobs are being kept, or the one after that."""
        taken = [path.name.rpartition("+")[2] for path in self._blobs.glob(f"{cluster_id}+*")]
        number = max((int(each) for each in taken if each.isdigit()), default=0) + is_new
        return f"{cluster_id}+{number}" if number else cluster_id

    def needed_blobs(self, branch: str) -> set[str]:
        points = filter(None, map(self._sound_point, self.point_names()))
        return set[str]().union(*(self._blobs_in(p) for p in points if p.cluster_id == branch))

    @contextlib.contextmanager
    def writing(self, server_name: str, signing_key: bytes) -> Iterator[None]:
        """Hold the directory, which is made if need be, for a backup of this server."""
        key_digest = blake2b(signing_key.strip()).hexdigest()[:32]
        self.path.mkdir(mode=0o700, parents=True, exist_ok=True)
        with self._locked(fcntl.LOCK_EX):
            if not self._label_file.exists():
                if {path.name for path in self.path.glob("[!.]*")} - _FOREIGN_NAMES:
                    raise SetupError(f"{self.path} holds other files. Give an empty directory.")
                self._write_label(server_name, key_digest)
            label = self._read_label()
            if (label.server_name, label.key_digest) != (server_name, key_digest):
                whose = label.server_name + ", with another key" * (
                    label.server_name == server_name
                )
                raise SetupError(f"{self.path} holds backups of {whose}. Give another directory.")
            if self._recovery_key and not label.salt:
                raise SetupError(
                    f"{KEY_VARIABLE} is set, but {self.path} holds backups that are not encrypted. "
                    "Give an empty directory, and delete this one once that has a backup."
                )
            self._unlock(label)
            # The root of a mount may belong to another user. All that is in it is private anyway.
            with contextlib.suppress(OSError):
                self.path.chmod(0o700)
            for pattern in ("points/.*.*[0-9]", "blobs/*/*/.*"):
                for unfinished in self.path.glob(pattern):
                    unfinished.unlink()
            yield

    @contextlib.contextmanager
    def reading(self) -> Iterator[None]:
        self._unlock(self._read_label())
        with self._locked(fcntl.LOCK_SH):
            yield

    def point_names(self) -> list[str]:
        """The oldest first. Those of earlier releases are in no order but that of their names."""
        places: dict[str, int] = {}
        with contextlib.suppress(FileNotFoundError, Damaged):
            names = read_checked(self._order_file, self._cipher).decode().split()
            places = {name: place for place, name in enumerate(names)}
        found = (path.name for path in self._points.glob("[!.]*"))
        return sorted(found, key=lambda name: (places.get(name, -1), name))

    def choose(self, wanted: str | None) -> Point:
        """The newest backup whose name starts as given."""
        if not (names := self.point_names()):
            raise SetupError(f"No backup in {self.path} was finished.")
        if not (matching := [name for name in names if name.startswith(wanted or "")]):
            raise SetupError(f"There is no backup {wanted}. Choose from: {', '.join(names)}")
        return self._read_point(matching[-1])

    def add(self, point: Point) -> None:
        order = "\n".join([*self.point_names(), point.name])
        write_checked(self._order_file, order.encode(), self._cipher)
        write_checked(self._points / point.name, msgspec.msgpack.encode(point), self._cipher)

    def extend(self, point: Point, number: int, increment: Increment) -> None:
        path = self._increments / point.name / f"{number:06}"
        write_checked(path, msgspec.msgpack.encode(increment), self._cipher)

    def increments(self, point: Point) -> Iterator[Increment]:
        for number, path in enumerate(sorted((self._increments / point.name).glob("[0-9]" * 6))):
            try:
                if int(path.name) != number:
                    raise Damaged(f"The file before {path} is missing.")
                yield msgspec.msgpack.decode(read_checked(path, self._cipher), type=Increment)
            except Damaged as error:
                remedy = (
                    "To restore the instant before, move it and the later files beside it away."
                )
                raise Damaged(f"{error} {remedy}") from None

    def prune(self, keep: int, newest: Point) -> None:
        """Delete the oldest backups, and every file that no other one needs."""
        for path in self.thin_out(keep, newest):
            path.unlink()

    def thin_out(self, keep: int, newest: Point | None = None) -> list[Path]:
        """Delete all but `keep` backups, and return the blobs' files that those do not need."""
        names = self.point_names()
        sound = [point for point in self.sound_points() if point != newest]
        kept = _daily([*sound, newest] if newest else sound)[-keep:]
        # Those that are damaged stay until they are older than all the kept ones.
        dropped = names[: names.index(kept[0].name)] if len(kept) == keep else []
        for name in {*dropped, *(point.name for point in sound)} - {point.name for point in kept}:
            (self._points / name).unlink()
        if names:
            sync_directory(self._points)
        for folder in self._increments.glob("*"):
            if not (self._points / folder.name).exists():
                shutil.rmtree(folder)
        needed = {self._blobs / p.cluster_id / name for p in kept for name in self._blobs_in(p)}
        return [path for path in self._blobs.glob("*/*/*") if path not in needed]

    def _blobs_in(self, point: Point) -> set[str]:
        names = point.blobs()
        with contextlib.suppress(Damaged):
            for increment in self.increments(point):
                names.update(*(growth.catalogue for growth in increment.growths))
        return names

    def sound_points(self) -> list[Point]:
        return [point for point in map(self._sound_point, self.point_names()) if point]

    def _sound_point(self, name: str) -> Point | None:
        with contextlib.suppress(Damaged):
            return self._read_point(name)
        return None

    def _read_point(self, name: str) -> Point:
        return msgspec.msgpack.decode(read_checked(self._points / name, self._cipher), type=Point)

    def _write_label(self, server_name: str, key_digest: str) -> None:
        salt = key_check = b""
        if self._recovery_key:
            salt = secrets.token_bytes(SALT_BYTES)
            key_check = bytes(cipher_for(self._recovery_key, salt).encrypt(b""))
        label = _Label(FORMAT_VERSION, server_name, key_digest, salt, key_check)
        write_whole(self._label_file, msgspec.json.encode(label) + b"\n")

    def _unlock(self, label: _Label) -> None:
        if not label.salt:
            return
        if not self._recovery_key:
            raise SetupError(f"The backups in {self.path} are encrypted. Set {KEY_VARIABLE}.")
        try:
            self._cipher = cipher_for(self._recovery_key, label.salt)
            self._cipher.decrypt(label.key_check)
        except CryptoError:
            raise SetupError(
                f"{KEY_VARIABLE} is not the key of the backups in {self.path}, "
                f"or {self._label_file.name} there is damaged."
            ) from None

    def _read_label(self) -> _Label:
        try:
            label = msgspec.json.decode(self._label_file.read_bytes(), type=_Label)
        except (FileNotFoundError, NotADirectoryError):
            raise SetupError(f"{self.path} is not a directory that cairn backup made.") from None
        except msgspec.DecodeError as error:
            raise Damaged(f"{self._label_file} is damaged ({error}).") from error
        if label.format > FORMAT_VERSION:
            raise UnknownFormat(self.path, label.format, FORMAT_VERSION)
        return label

    @contextlib.contextmanager
    def _locked(self, kind: int) -> Iterator[None]:
        descriptor = os.open(self.path, os.O_RDONLY)
        try:
            try:
                fcntl.flock(descriptor, kind | fcntl.LOCK_NB)
            except BlockingIOError:
                raise SetupError(
                    f"Another backup or restore is using {self.path}. A continuous backup holds it "
                    "until it is stopped."
                ) from None
            yield
        finally:
            os.close(descriptor)


def _daily(points: list[Point]) -> list[Point]:
    """Of a series, only its last point and one a day. The oldest are first."""
    kept: list[Point] = []
    for point, following in pairwise(points):
        is_continued = bool(point.series) and point.series == following.series
        is_soon = bool(kept) and abs(point.taken_ms - kept[-1].taken_ms) < SERIES_SPACING_MS
        if not (is_continued and is_soon):
            kept.append(point)
    return kept + points[-1:]
