"""A directory of backups of one server.

backup.json           the format, which server this is, and the salt of any recovery key
points/TIME           one backup: each shard's head and blobs, the signing key and the settings
points/.order         their names in the order of writing, since a clock may have been wrong
increments/TIME/N     what a continuous backup has added to that point, an instant in each file
blobs/CLUSTER/NAME    shared by all backups of a cluster, since a blob never changes
parity/PATH           for each of those files, what rebuilds a damaged part of it

A sound file is never replaced. If a cluster that was put back from a copy has other bytes under a
name, its backups go on in `blobs/CLUSTER+1`, and so on. In a directory of format 1, the blobs that
increments list are also linked beside those.

A point is written last, so one that is there is complete. Only `backup.json` is never encrypted.
"""

import contextlib
import fcntl
import os
import re
import secrets
import shutil
from collections.abc import Iterator
from hashlib import blake2b
from itertools import islice
from pathlib import Path

import msgspec
from nacl.exceptions import CryptoError

from cairn.backup.blob_files import BlobFiles, UnwrittenBlobs
from cairn.backup.checked_files import CheckedFiles
from cairn.backup.files import (
    KEY_VARIABLE,
    SALT_BYTES,
    Damaged,
    cipher_for,
    make_parents,
    names_in,
    shown,
)
from cairn.backup.points import Increment, Point
from cairn.backup.retention import counted_points, kept_names
from cairn.cluster.deployment.home import SetupError, write_whole
from cairn.cluster.levels import NEWEST_LEVEL
from cairn.storage.errors import UnknownFormat
from cairn.storage.files import LOST_AND_FOUND, sync_directory

FORMAT_VERSION = 2
"""Format 1 is the same, and never encrypted."""
_LABEL, _ORDER = "backup.json", "points/.order"
_is_increment = re.compile("[0-9]{6}").fullmatch

BlobPlace = tuple[str, str]
"""The cluster's folder under `blobs/`, and the blob's name."""


def increment_path(point: Point, number: int) -> str:
    return f"increments/{point.name}/{number:06}"


def is_file_of(point: Point, path: str) -> bool:
    folder, _, name = path.rpartition("/")
    is_increment = folder == f"increments/{point.name}" and _is_increment(name)
    return bool(is_increment) or path == f"points/{point.name}"


class _Label(msgspec.Struct, frozen=True):
    format: int
    server_name: str = ""
    key_digest: str = ""
    salt: bytes = b""
    key_check: bytes = b""
    """An empty message under the recovery key, which tells a wrong key from damage."""


class Store:
    def __init__(self, path: Path, recovery_key: bytes | None = None) -> None:
        self.path = path.resolve()
        self._recovery_key = recovery_key
        self._files = CheckedFiles(self.path)
        self.root = self.path
        """While writing, it leads to the directory that was locked, whatever becomes of `path`."""
        self._label = b""
        self._is_first_format = False
        self._in_doubt: dict[str, set[BlobPlace]] = {}

    @property
    def _label_file(self) -> Path:
        return self.root / _LABEL

    @property
    def _points(self) -> Path:
        return self.root / "points"

    @property
    def _increments(self) -> Path:
        return self.root / "increments"

    @property
    def _blobs(self) -> Path:
        return self.root / "blobs"

    @property
    def is_encrypted(self) -> bool:
        """Known once `reading` or `writing` has begun."""
        return self._files.cipher is not None

    def warnings(self) -> list[str]:
        """Of what has been read since `reading` began."""
        if not (mended := self._files.mended):
            return []
        return [
            f"{len(mended)} of the backup's files, such as {min(mended)}, had damage that their "
            "parity made good. Check that disk, and take a new backup."
        ]

    def blobs_of(self, cluster_id: str) -> BlobFiles:
        return BlobFiles(self._blobs / cluster_id, self._files)

    def own_files(self) -> BlobFiles:
        """Points and increments, by their paths."""
        return BlobFiles(self.root, self._files)

    def written_ns(self, point: Point) -> int:
        """By the storage's clock."""
        return (self._points / point.name).stat().st_mtime_ns

    def blobs_for_reading(self, point: Point) -> UnwrittenBlobs:
        path = self._blobs / point.cluster_id
        return UnwrittenBlobs(path, self._files, self._increments / point.name)

    def latest_branch(self, cluster_id: str, *, is_new: bool = False) -> str:
        """The name under which a cluster's blobs are being kept, or the one after that."""
        taken = [path.name.rpartition("+")[2] for path in self._blobs.glob(f"{cluster_id}+*")]
        number = max((int(each) for each in taken if each.isdigit()), default=0) + is_new
        return f"{cluster_id}+{number}" if number else cluster_id

    def needed_blobs(self, branch: str) -> set[str]:
        points = filter(None, map(self._sound_point, self.point_names()))
        return set[str]().union(*(self._blobs_in(p)[0] for p in points if p.cluster_id == branch))

    @contextlib.contextmanager
    def writing(self, server_name: str, signing_key: bytes) -> Iterator[None]:
        """Hold the directory, which is made if need be, for a backup of this server."""
        key_digest = blake2b(signing_key.strip()).hexdigest()[:32]
        self.path.mkdir(mode=0o700, parents=True, exist_ok=True)
        with self._locked(fcntl.LOCK_EX) as descriptor, self._rooted_at(descriptor):
            if not self._label_file.exists():
                if {path.name for path in self.root.glob("[!.]*")} - {LOST_AND_FOUND}:
                    raise SetupError(f"{self.path} holds other files. Give an empty directory.")
                self._write_label(server_name, key_digest)
            self._label, label = self._read_label()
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
            self._is_first_format = label.format == 1
            # The root of a mount may belong to another user. All that is in it is private anyway.
            with contextlib.suppress(OSError):
                self.path.chmod(0o700)
            for pattern in ("points/.*.*[0-9]", "blobs/*/*/.*", "increments/*/.*"):
                for unfinished in self.root.glob(pattern):
                    unfinished.unlink()
            self._files.parity.sweep()
            self._files.parity.renew(self._label_file, self._label)
            yield

    def require_in_place(self) -> None:
        """Raises `SetupError` unless a restore from `path` would open what is being written."""
        is_same = False
        with contextlib.suppress(FileNotFoundError, NotADirectoryError):
            is_same = self.path.samefile(self.root)
        if not is_same:
            raise SetupError(
                f"{self.path} was unmounted, moved or replaced while the backup ran. "
                "Put it back, and start the backup again."
            )
        with contextlib.suppress(OSError):
            if self._label_file.read_bytes() == self._label:
                return
        if not (self._label_file.exists() or self.point_names()):
            raise SetupError(f"{self.path} was emptied while the backup ran. Start it again.")
        write_whole(self._label_file, self._label)  # It has the only copy of the salt.

    @contextlib.contextmanager
    def reading(self) -> Iterator[None]:
        self._files = CheckedFiles(self.root, mends=True)
        self._unlock(self._read_label()[1])
        with self._locked(fcntl.LOCK_SH):
            yield

    def point_names(self) -> list[str]:
        """The oldest first. Those of earlier releases are in no order but that of their names."""
        places: dict[str, int] = {}
        with contextlib.suppress(FileNotFoundError, Damaged):
            names = self._files.read(self.root / _ORDER).decode().split()
            places = {name: place for place, name in enumerate(names)}
        found = [name for name in names_in(self._points) if not name.startswith(".")]
        if shown(self.root / _ORDER) in self._files.mended and not places.keys() >= set(found):
            places = {}  # 0.6.0 has written the list since, and left its parity as it was.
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
        self._files.write(self.root / _ORDER, order.encode())
        self._write_and_read(self._points / point.name, point)

    def extend(self, point: Point, number: int, increment: Increment) -> None:
        if self._is_first_format:
            self._shelter(point, increment)
        self._write_and_read(self.root / increment_path(point, number), increment)

    def increments(self, point: Point) -> Iterator[Increment]:
        folder = self._increments / point.name
        for number, name in enumerate(sorted(filter(_is_increment, names_in(folder)))):
            try:
                if int(name) != number:
                    raise Damaged(f"The file before {shown(folder / name)} is missing.")
                content = self._files.read(folder / name)
                yield msgspec.msgpack.decode(content, type=Increment)
            except Damaged as error:
                remedy = (
                    "To restore the instant before, move it and the later files beside it away."
                )
                raise Damaged(f"{error} {remedy}") from None

    def is_readable(self, point: Point, increments: int) -> bool:
        """Whether a restore could read the point, and so many increments."""
        with contextlib.suppress(Damaged, OSError):
            found = sum(1 for _ in islice(self.increments(point), increments))
            return found == increments and self._read_point(point.name) == point
        return False

    def prune(self, keep: int, newest: Point) -> None:
        """Delete the oldest backups, and every file that no other one needs."""
        for branch, name in self.thin_out(keep, newest):
            self.delete_blob(branch, name)

    def delete_blob(self, branch: str, name: str) -> None:
        (path := self._blobs / branch / name).unlink(missing_ok=True)
        self._files.parity.delete(path)

    def thin_out(self, keep: int, newest: Point | None = None) -> set[BlobPlace]:
        """Delete the backups that are not kept, and return the blobs that the rest do not need."""
        names = self.point_names()
        sound = [point for point in map(self._sound_point, names) if point and point != newest]
        sound += [newest] if newest else []
        # Those that are damaged stay until they are older than all that count.
        counted = counted_points(sound)[-keep:]
        dropped = names[: names.index(counted[0].name)] if len(counted) == keep else []
        for name in {*dropped, *(point.name for point in sound)} - kept_names(sound, keep):
            (self._points / name).unlink(missing_ok=True)
            self._files.parity.delete(self._points / name)
        if names:
            sync_directory(self._points)
        # In this order, as a point and its first increment may be written meanwhile.
        for name in set(names_in(self._increments)).difference(names_in(self._points)):
            shutil.rmtree(self._increments / name)
            self._files.parity.delete(self._increments / name)
        return self.unneeded_blobs()

    def unneeded_blobs(self) -> set[BlobPlace]:
        """A backup that cannot be read may need any blob that was here when that was first seen."""
        found = {
            (branch, f"{folder}/{name}")
            for branch in names_in(self._blobs)
            for folder in names_in(self._blobs / branch)
            for name in names_in(self._blobs / branch / folder)
            if not name.startswith(".")
        }
        needed, in_doubt = set[BlobPlace](), {}
        for name in self.point_names():
            point, blobs, is_known = self._sound_point(name), set[str](), False
            if point:
                blobs, is_known = self._blobs_in(point)
                needed.update((point.cluster_id, blob) for blob in blobs)
            if not is_known:
                in_doubt[name] = self._in_doubt.get(name, found)
        self._in_doubt = in_doubt
        return found.difference(needed, *in_doubt.values())

    def _blobs_in(self, point: Point) -> tuple[set[str], bool]:
        """And whether those are surely all."""
        names = point.blobs()
        with contextlib.suppress(Damaged, FileNotFoundError):
            for increment in self.increments(point):
                names.update(*(growth.catalogue for growth in increment.growths))
            return names, point.data_format <= NEWEST_LEVEL
        return names, False

    def _shelter(self, point: Point, increment: Increment) -> None:
        """0.5.0 may go on in a directory that it made, and deletes blobs that no point lists."""
        for name in (n for g in increment.growths for n in g.catalogue if n not in point.lost):
            source = self._blobs / point.cluster_id / name
            target = self._increments / point.name / name
            if source.exists() and not target.exists():
                make_parents(target)
                try:
                    os.link(source, target)
                    sync_directory(target.parent)
                except OSError:
                    write_whole(target, source.read_bytes())

    def _write_and_read(self, path: Path, value: Point | Increment) -> None:
        self._files.write(path, msgspec.msgpack.encode(value))
        try:
            self._files.read(path)
        except Damaged:
            path.unlink()  # It would hide the instant before from a restore.
            raise

    def sound_points(self) -> list[Point]:
        return [point for point in map(self._sound_point, self.point_names()) if point]

    def _sound_point(self, name: str) -> Point | None:
        with contextlib.suppress(Damaged, FileNotFoundError):
            return self._read_point(name)
        return None

    def _read_point(self, name: str) -> Point:
        return msgspec.msgpack.decode(self._files.read(self._points / name), type=Point)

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
            self._files.cipher = cipher_for(self._recovery_key, label.salt)
            self._files.cipher.decrypt(label.key_check)
        except CryptoError:
            raise SetupError(
                f"{KEY_VARIABLE} is not the key of the backups in {self.path}, "
                f"or {self._label_file.name} there is damaged."
            ) from None

    def _read_label(self) -> tuple[bytes, _Label]:
        try:
            stored = self._files.read_unchecked(self._label_file)
            label = msgspec.json.decode(stored, type=_Label)
        except (FileNotFoundError, NotADirectoryError):
            raise SetupError(f"{self.path} is not a directory that cairn backup made.") from None
        except msgspec.DecodeError as error:
            raise Damaged(f"{self.path / _LABEL} is damaged ({error}).") from error
        if label.format > FORMAT_VERSION:
            raise UnknownFormat(self.path, label.format, FORMAT_VERSION)
        return stored, label

    @contextlib.contextmanager
    def _rooted_at(self, descriptor: int) -> Iterator[None]:
        self.root = Path(f"/proc/self/fd/{descriptor}")
        self._files = CheckedFiles(self.root)
        try:
            yield
        finally:
            self.root, self._files = self.path, CheckedFiles(self.path, self._files.cipher)

    @contextlib.contextmanager
    def _locked(self, kind: int) -> Iterator[int]:
        descriptor = os.open(self.path, os.O_RDONLY)
        try:
            try:
                fcntl.flock(descriptor, kind | fcntl.LOCK_NB)
            except BlockingIOError:
                raise SetupError(
                    f"Another backup or restore is using {self.path}. A continuous backup holds it "
                    "until it is stopped."
                ) from None
            yield descriptor
        finally:
            os.close(descriptor)
