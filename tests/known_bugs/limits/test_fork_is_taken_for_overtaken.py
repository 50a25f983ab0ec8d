"""A true fork could be an ancestor of what follows a gap, and counting it voids a ban from that
gap. In the control there is no such ban.
"""

from tests.rigs.known_bugs import CONTROL, known_bug, verdict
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
