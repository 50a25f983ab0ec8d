"""Noticing, at every instant, that files of a backup have been deleted."""

import os
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

from cairn.backup.files import names_in
from cairn.runtime.clock import monotonic_s

FREE_LISTING_S, REST_FACTOR = 0.1, 10
"""Listings that take longer are followed by a rest, so that a large backup still keeps up."""

_Stamp = tuple[int, int] | None


class Presence:
    """Lists only folders that have changed. Its methods block, and take paths under `root`."""

    def __init__(self, root: Path) -> None:
        self._root = root
        self._listed: dict[str, _Stamp] = {}
        self._settled: dict[str, _Stamp] = {}
        """Stamps that two listings have had, as two changes in quick succession may share one."""
        self._rest_until = 0.0

    def changed(self, folders: Iterable[str]) -> list[str]:
        if monotonic_s() < self._rest_until:
            return []
        return [each for each in folders if self._settled.get(each, ()) != self._stamp(each)]

    def missing(self, folders: list[str], needed: Iterable[str]) -> set[str]:
        """Those of the needed files in these folders that are gone."""
        began, stamps = monotonic_s(), {folder: self._stamp(folder) for folder in folders}
        found = {folder: set(names_in(self._root / folder)) for folder in folders}
        gone = set()
        for path in needed:
            folder, _, name = path.rpartition("/")
            if folder in found and name not in found[folder]:
                gone.add(path)
        self._settled.update(stamps.items() & self._listed.items())
        self._listed = stamps
        if (took_s := monotonic_s() - began) > FREE_LISTING_S:
            self._rest_until = monotonic_s() + took_s * REST_FACTOR
        return gone

    def _stamp(self, folder: str) -> _Stamp:
        with suppress(FileNotFoundError):
            status = os.stat(self._root / folder)
            return status.st_ino, status.st_ctime_ns
        return None
