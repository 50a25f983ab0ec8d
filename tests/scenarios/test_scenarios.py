"""Each scenario at its small size. Limits of time are for the full sizes, on a quiet machine."""

import pytest

from sim.scenarios.command import SCENARIOS
from sim.scenarios.rig import Setting

SETTINGS = {"processes.fronts": "2", "processes.shard_workers": "1"}


@pytest.mark.parametrize("name", SCENARIOS)
async def test_no_answer_is_wrong(tmp_path, name):
    scenario = SCENARIOS[name]
    outcome = await scenario.run(Setting(tmp_path, settings=SETTINGS), scenario.SIZES["small"])
    assert outcome.wrong == []
    if name == "density":
        assert outcome.missed == []
