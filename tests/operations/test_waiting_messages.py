"""Messages that an earlier release left waiting between its shards are applied."""

import pytest

from tests.operations.keepsake import OPTIONS
from tests.operations.waiting_messages import ARCHIVES, effects
from tests.rigs.cairn import running_cairn
from tests.rigs.waiting import eventually


@pytest.mark.parametrize("release", ["0.5.0"])
async def test_every_waiting_message_takes_effect(release, unpack, tmp_path, authority):
    facts = unpack(ARCHIVES / f"{release}.tar.xz", tmp_path)
    with running_cairn(tmp_path, authority, **OPTIONS) as cairn:
        await eventually(lambda: all(effects(cairn, **facts).values()))
        cairn.run("verify")
    logs = [cairn.log, *cairn.data.glob("nodes/*/process-logs/*")]
    text = "".join(log.read_text() for log in logs)
    assert "Traceback" not in text
    assert "has set it aside" not in text
