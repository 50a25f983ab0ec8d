"""A moderator whose server had left the room joins and bans our member, all inside one gap.
In the control, they had joined before it.
"""

from tests.federation.test_stranded_messages import (
    CAROL,
    LEVELS,
    branch_in,
    in_room,
    scene,  # noqa: F401
    stays_unseen,
)
from tests.federation.test_unseen_bans import MODERATOR
from tests.rigs.known_bugs import CONTROL, bug_unless, known_bug
from tests.rooms.room_rig import ADA, BEN, Branch, receive


@known_bug("unseen-ban-lets-member-read")
async def test_a_banned_member_reads_no_later_message(scene):  # noqa: F811
    def prepare(room):
        with room.writing():
            room.send(BEN, "m.room.member", {"membership": "join"}, BEN)
            room.send(ADA, LEVELS, {"users": {MODERATOR: 50}}, "")
        join = (branch := Branch(room)).member(MODERATOR)
        receive(room, *[join] * CONTROL)
        return branch

    await branch_in(scene)
    branch = await in_room(scene, prepare)
    _, secret = branch.member(BEN, "ban", MODERATOR), branch.say(CAROL)
    await scene.push("a.test", secret)
    bug_unless(await stays_unseen(scene, secret))
