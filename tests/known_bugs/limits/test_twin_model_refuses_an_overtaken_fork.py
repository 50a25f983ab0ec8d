"""Random rooms in which a true fork is set aside, and loses some of its state by that.
The control has other seeds.
"""

import pytest

from tests.rigs.known_bugs import CONTROL, BugShown, known_bug
from tests.rooms.test_room_twin import Expected, run_seeds


@known_bug("fork-is-taken-for-overtaken")
@pytest.mark.parametrize(
    ("version", "seed"),
    [("12", 107), ("12", 371), ("1", 594)],
    ids=["a membership", "a public join rule", "its heir has been merged"],
)
async def test_the_model_allows_each_overtaken_extremity(tmp_path, monkeypatch, version, seed):
    def note(*arguments, check=Expected._check_overtaken):
        try:
            check(*arguments)
        except AssertionError as failure:
            raise BugShown from failure

    monkeypatch.setattr(Expected, "_check_overtaken", note)
    await run_seeds(tmp_path, version, [seed + CONTROL])
