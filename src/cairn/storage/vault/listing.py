"""What one folder of a node holds."""

import os
from bisect import bisect_left
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

from cairn.storage.files import sync_directory
from cairn.storage.vault.fragment import Fragment
from cairn.storage.vault.fragment_format import file_name, match_file_name, parse_file_name

_FILE_BYTES = 120


class Listing:
    """The files' names, sorted. They are parsed only when asked about, as objects for all of them
    would take thrice the memory, and ten times as long to make."""

    def __init__(self, directory: Path) -> None:
        self._files: list[str] = []
        with suppress(FileNotFoundError):
            # An earlier process may have renamed a file in and died before it synced.
            sync_directory(directory)
            self._files = sorted(os.listdir(directory))

    def __len__(self) -> int:
        return len(self._files)

    def has_same_files(self, other: "Listing") -> bool:
        return self._files == other._files

    def memory_bytes(self) -> int:
        return _FILE_BYTES * len(self._files)

    def held(self, leaf: str) -> list[Fragment]:
        start = bisect_left(self._files, leaf + ".")
        files = self._files[start : self._end_of(leaf)]
        return [parsed[1] for file in files if (parsed := parse_file_name(file))]

    def add(self, leaf: str, fragment: Fragment) -> None:
        file = file_name(leaf, fragment)
        self._files[self._place_of(file)] = [file]

    def remove(self, leaf: str, fragment: Fragment) -> None:
        del self._files[self._place_of(file_name(leaf, fragment))]

    def leaves_after(self, leaf: str, most: int) -> list[str]:
        leaves: dict[str, None] = {}
        for at in range(self._end_of(leaf) if leaf else 0, len(self._files)):
            if len(leaves) == most:
                break
            if match := match_file_name(self._files[at]):
                leaves[match[1]] = None
        return list(leaves)

    def inventory(self) -> Iterator[tuple[str, Fragment]]:
        """Each leaf and fragment, as of now."""
        return filter(None, map(parse_file_name, self._files.copy()))

    def _end_of(self, leaf: str) -> int:
        return bisect_left(self._files, leaf + "/")  # The character after the dot.

    def _place_of(self, file: str) -> slice:
        at = bisect_left(self._files, file)
        return slice(at, at + (self._files[at : at + 1] == [file]))
