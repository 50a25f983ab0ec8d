"""Reading all of a node's fragments again and again, the longest unread first."""

import asyncio
from contextlib import suppress
from pathlib import Path

import msgspec

from cairn.cluster.deployment.home import write_whole
from cairn.runtime.clock import now_ms
from cairn.storage.vault.fragment_files import FragmentFiles

SAVE_INTERVAL_MS = 600_000


class Scrubber:
    """The record outlives a restart, so that a node that restarts often still reads everything."""

    def __init__(self, files: FragmentFiles, record: Path) -> None:
        self._files = files
        self._record = record
        self._started_ms = self._saved_ms = now_ms()
        self._read_ms: dict[str, int] = {}
        """When the last whole reading of each folder began, or 0."""
        with suppress(OSError, ValueError):  # Without the record, everything is simply read anew.
            self._read_ms = msgspec.json.decode(record.read_bytes(), type=dict[str, int])

    @property
    def age_ms(self) -> int:
        """How long damage may have gone unseen. A folder never read counts from this start."""
        times = (at_ms or self._started_ms for at_ms in self._read_ms.values())
        return max(0, now_ms() - min(times, default=now_ms()))

    async def scrub(self) -> None:
        self._read_ms = {name: self._read_ms.get(name, 0) for name in await self._files.folders()}
        for folder in sorted(self._read_ms, key=self._read_ms.__getitem__):
            began_ms = now_ms()
            if await self._files.scrub_folder(folder) is not None:
                self._read_ms[folder] = began_ms
            if abs(now_ms() - self._saved_ms) >= SAVE_INTERVAL_MS:
                self._saved_ms, content = now_ms(), msgspec.json.encode(self._read_ms)
                with suppress(OSError):
                    await asyncio.to_thread(write_whole, self._record, content)
