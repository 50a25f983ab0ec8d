"""Parity for each file of a backup, so that a bad sector does not cost the backup.

A disk gives no sign of damage until it is read, and by then the server may be gone. So a file is
cut into up to 32 pieces, any two of which can be rebuilt. The parity is in a tree of its own, which
earlier releases ignore.
"""

import os
import shutil
from contextlib import suppress
from pathlib import Path

import msgspec

from cairn.backup.files import write_file
from cairn.storage.vault import coding
from cairn.storage.vault.fragment import Fingerprint, Stripe, fingerprint_of

FOLDER = "parity"
SECTOR_BYTES, MOST_PIECES, SPARE_PIECES = 4096, 32, 2
"""No piece is shorter than a sector, so one sector touches at most two."""


class _Sheet(msgspec.Struct, array_like=True, frozen=True):
    stripe: Stripe
    pieces: list[Fingerprint]
    """Of the file's, and then of the spare ones."""
    spares: list[bytes]


class Parity:
    """Its methods block, and take paths under `root`."""

    def __init__(self, root: Path) -> None:
        self._root = root

    def write(self, path: Path, stored: bytes) -> None:
        write_file(self._place_of(path), _sheet_for(stored))

    def renew(self, path: Path, stored: bytes) -> None:
        """For a sound file, whose parity may be damaged, or was never written."""
        sheet = _sheet_for(stored)
        with suppress(OSError):
            if self._place_of(path).read_bytes() == sheet:
                return
        with suppress(OSError):  # A full disk must not make the file seem damaged.
            write_file(self._place_of(path), sheet)

    def rebuild(self, path: Path) -> bytes | None:
        """The file as it was written. None if it is gone, has another size, or lacks too much."""
        try:
            sheet = msgspec.msgpack.decode(self._place_of(path).read_bytes(), type=_Sheet)
            if path.stat().st_size != sheet.stripe.size:
                return None
        except (OSError, msgspec.DecodeError):
            return None
        stripe = sheet.stripe
        if not 0 < stripe.needed == len(sheet.pieces) - len(sheet.spares):
            return None
        found = [_piece_of(path, stripe, index) for index in range(stripe.needed)] + sheet.spares
        sound = {i: each for i, each in enumerate(found) if fingerprint_of(each) == sheet.pieces[i]}
        if len(sound) < stripe.needed:
            return None
        pieces = coding.decode(sound, stripe.needed, range(stripe.needed))
        stored = b"".join(pieces.values())[: stripe.size]
        return stored if fingerprint_of(stored) == (stripe.size, stripe.checksum) else None

    def delete(self, path: Path) -> None:
        """That of a file, or of all in a folder."""
        if (place := self._place_of(path)).is_dir():
            shutil.rmtree(place)
        else:
            place.unlink(missing_ok=True)

    def sweep(self) -> None:
        """Delete that of files which are gone. Call it while nothing is being written."""
        tree = self._root / FOLDER
        for folder, _, names in os.walk(tree, topdown=False):
            with suppress(OSError):
                guarded = self._root / Path(folder).relative_to(tree)
                for name in set(names).difference(os.listdir(guarded) if guarded.exists() else ()):
                    os.unlink(os.path.join(folder, name))
                os.rmdir(folder)  # Only if it is empty.

    def _place_of(self, path: Path) -> Path:
        return self._root / FOLDER / path.relative_to(self._root)


def _sheet_for(stored: bytes) -> bytes:
    needed = min(max(len(stored) // SECTOR_BYTES, 1), MOST_PIECES)
    stripe = Stripe(0, needed, *fingerprint_of(stored))
    pieces = list(coding.encode(stored, stripe, range(needed + min(needed, SPARE_PIECES))).values())
    return msgspec.msgpack.encode(_Sheet(stripe, [*map(fingerprint_of, pieces)], pieces[needed:]))


def _piece_of(path: Path, stripe: Stripe, index: int) -> bytes:
    """Each is read by itself, since a bad sector fails any read that touches it."""
    length = stripe.fragment_bytes
    with suppress(OSError), path.open("rb", buffering=0) as file:
        return os.pread(file.fileno(), length, index * length).ljust(length, b"\0")
    return b""
