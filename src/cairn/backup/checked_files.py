"""Writing and reading the files of one directory of backups, with their checksums and parity."""

from contextlib import suppress
from pathlib import Path
from threading import Lock

from nacl.secret import Aead

from cairn.backup.files import Damaged, packed, read_file, shown, unpacked, write_file
from cairn.backup.parity import Parity

LOCKS = 256


class CheckedFiles:
    """Its methods block."""

    def __init__(self, root: Path, cipher: Aead | None = None, *, mends: bool = False) -> None:
        """Only a restore `mends`. A backup must hear of damage, so as to write the file again."""
        self.parity = Parity(root)
        self.mended: set[str] = set()
        self.cipher = cipher
        self._mends = mends
        self._locks = [Lock() for _ in range(LOCKS)]
        """By a path's hash, so that no parity is renewed while its file is being replaced."""

    def write(self, path: Path, content: bytes) -> None:
        stored = packed(path, content, self.cipher)
        with self._locks[hash(path) % LOCKS]:
            self.parity.write(path, stored)
            write_file(path, stored)

    def read(self, path: Path, *, renews_parity: bool = False) -> bytes:
        try:
            content = unpacked(path, stored := read_file(path), self.cipher)
        except Damaged:
            if not (self._mends and (rebuilt := self.parity.rebuild(path))):
                raise
            content = unpacked(path, rebuilt, self.cipher)
            self.mended.add(shown(path))
            return content
        if renews_parity and not self._mends:
            with self._locks[hash(path) % LOCKS]:
                self.parity.renew(path, stored)
        return content

    def read_unchecked(self, path: Path) -> bytes:
        """A file with no checksum of its own, so its parity's verdict comes first."""
        if (rebuilt := self.parity.rebuild(path)) is None:
            return path.read_bytes()
        with suppress(OSError):
            if path.read_bytes() == rebuilt:
                return rebuilt
        self.mended.add(shown(path))
        return rebuilt
