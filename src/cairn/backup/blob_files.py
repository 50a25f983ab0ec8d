"""The blobs of a backup, as plain files."""

import asyncio
import contextlib
import os
from collections.abc import Iterable, Sequence
from pathlib import Path

from cairn.backup.checked_files import CheckedFiles
from cairn.backup.files import Damaged, forget_cached, shown
from cairn.storage.vault import BlobMissing, Vault


class BlobFiles(Vault):
    """One cluster's blobs as plain files: a `Vault`, so that the usual restore path reads it."""

    def __init__(self, path: Path, files: CheckedFiles) -> None:
        self._path = path
        self._files = files
        self._audited: dict[str, int] = {}
        """A hash of each file's inode, size and time of writing, when it was last found sound."""

    def parity_cost(self) -> float:
        return 1.0

    async def put(self, name: str, data: bytes) -> None:
        await asyncio.to_thread(self._files.write, self._path / name, data)

    async def read(self, name: str, offset: int = 0, length: int | None = None) -> bytes:
        try:
            data = await asyncio.to_thread(self._files.read, self._path / name, renews_parity=True)
        except FileNotFoundError:
            raise BlobMissing(shown(self._path / name)) from None
        return data[offset : None if length is None else offset + length]

    async def delete(self, names: Sequence[str]) -> None:
        for name in names:
            (self._path / name).unlink(missing_ok=True)

    async def names(self, folder: str) -> set[str]:
        return {f"{folder}/{path.name}" for path in (self._path / folder).glob("[!.]*")}

    async def mend(self, folder: str, names: Sequence[str]) -> int:
        return len(set(names) - await self.names(folder))

    async def audit(self, name: str) -> int:
        await asyncio.to_thread(forget_cached, self._path / name)
        await self.read_audited(name)
        return 0

    async def read_audited(self, name: str) -> bytes:
        status = await asyncio.to_thread(self._status_of, name)
        data = await self.read(name)
        if status:
            self._audited[name] = _version_of(status)
        return data

    def damaged_among(self, names: Iterable[str], since_ns: int) -> set[str]:
        """It blocks, to read those that have changed since their audit, or else since that time."""
        damaged = set()
        for name in names:
            try:
                status, audited = (self._path / name).stat(), self._audited.get(name)
                version = _version_of(status)
                if status.st_ctime_ns >= since_ns if audited is None else audited != version:
                    self._files.read(self._path / name)
                self._audited[name] = version
            except (Damaged, OSError):
                damaged.add(name)
        return damaged

    def forget_audits(self, names: Iterable[str]) -> None:
        for name in names:
            self._audited.pop(name, None)

    def _status_of(self, name: str) -> os.stat_result | None:
        with contextlib.suppress(OSError):
            return (self._path / name).stat()
        return None


def _version_of(status: os.stat_result) -> int:
    return hash((status.st_ino, status.st_size, status.st_mtime_ns))


class UnwrittenBlobs(BlobFiles):
    """For reading a backup, whose directory may be read-only."""

    def __init__(self, path: Path, files: CheckedFiles, shelter: Path) -> None:
        super().__init__(path, files)
        self._sheltered = BlobFiles(shelter, files)
        self.unwritten: dict[str, bytes] = {}

    async def put(self, name: str, data: bytes) -> None:
        self.unwritten[name] = data

    async def read(self, name: str, offset: int = 0, length: int | None = None) -> bytes:
        if name in self.unwritten:
            return self.unwritten[name][offset:][:length]
        try:
            return await super().read(name, offset, length)
        except BlobMissing:
            with contextlib.suppress(BlobMissing):
                return await self._sheltered.read(name, offset, length)
            raise
