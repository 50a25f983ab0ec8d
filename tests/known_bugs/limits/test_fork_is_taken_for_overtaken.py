"""A true fork could be an ancestor of what follows a gap, and counting it voids a ban from that
gap. In the control there is no such ban, and the random rooms are others.
"""

import pytest

from tests.rigs.known_bugs import CONTROL, BugShown, known_bug, verdict
from tests.rooms.test_room_twin import Expected, run_seeds
from tests.rooms.test_state_beside_open_gaps import (
    DAVE,
    ban_and_demotion,
    play,
    rename_beside_a_lifted_ban,
)


@known_bug("fork-is-taken-for-overtaken")
async def test_its_membership_counts(tmp_path):
    def story(scene):
        rename_beside_a_lifted_ban(scene, is_merged=False)
        scene.missed += [] if CONTROL else ban_and_demotion(scene)
        scene.cross()
        got.append(scene.room.membership(DAVE))

    got = []
    await play(tmp_path, story)
    verdict(["join"], got, got == ["join"])


@known_bug("fork-is-taken-for-overtaken")
@pytest.mark.parametrize("seed", [107, 371], ids=["a membership", "a public join rule"])
async def test_the_model_allows_each_overtaken_extremity(tmp_path, monkeypatch, seed):
    def note(*arguments, check=Expected._check_overtaken):
        try:
            check(*arguments)
        except AssertionError as failure:
            raise BugShown from failure

    monkeypatch.setattr(Expected, "_check_overtaken", note)
    await run_seeds(tmp_path, "12", [seed + CONTROL])
