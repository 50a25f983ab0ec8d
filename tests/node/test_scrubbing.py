import asyncio

import pytest

from cairn.node.scrubbing import Scrubber
from tests.rigs.time_passing import set_wall_clock

HOUR_S = 3600


async def test_a_node_that_keeps_restarting_reads_every_folder_and_knows_how_long_ago(
    tmp_path, monkeypatch
):
    read = []

    class Files:
        """A folder takes an hour, and the node stops after two."""

        left = 2

        async def folders(self):
            return ["a", "b", "c", "d", "e"]

        async def scrub_folder(self, folder):
            if not self.left:
                raise asyncio.CancelledError
            self.left -= 1
            read.append(folder)
            set_wall_clock(monkeypatch, len(read) * HOUR_S)
            return 0

    for _ in range(3):
        with pytest.raises(asyncio.CancelledError):
            await Scrubber(Files(), tmp_path / "record").scrub()
    assert read == [*"abcdea"]
    assert round(Scrubber(Files(), tmp_path / "record").age_ms / 1000 / HOUR_S) == 5
