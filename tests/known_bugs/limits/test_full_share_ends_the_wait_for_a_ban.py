"""A moderator bans our member and falls silent. Another server denies that event, and fills its
share with what follows. The ten minutes are lowered to none. In the control, the share has space.
"""

from contextlib import suppress

from cairn.federation.fetch.shard.fetch_plans import Answer
from cairn.protocol.errors import MatrixError
from cairn.rooms.inbox import hold
from cairn.rooms.inbox.inbox import Inbox
from tests.federation.test_stranded_messages import (
    CAROL,
    hold_at_most,
    scene,  # noqa: F401
    stays_unseen,
)
from tests.federation.test_unseen_bans import MODERATOR, moderated, questions_in
from tests.rigs.known_bugs import CONTROL, bug_unless, known_bug
from tests.rigs.waiting import eventually
from tests.rooms.room_rig import BEN


@known_bug("unseen-ban-lets-member-read")
async def test_a_banned_member_reads_no_later_message(scene, monkeypatch):  # noqa: F811
    def is_dead_end(shard):
        backlog = shard.local(Inbox).backlogs[scene.room_id]
        return backlog.is_dead_end_for("a.test") and len(questions_in(scene)) > 1

    monkeypatch.setattr(hold, "PATIENCE_S", 0)
    hold_at_most(monkeypatch, 10 if CONTROL else 3)
    branch = await moderated(scene)
    scene.answers[""] = Answer.UNHEARD
    branch.member(BEN, "ban", MODERATOR)
    *secrets, last = (branch.say(CAROL, str(number) * 2000) for number in range(4))
    await scene.push("a.test", *secrets)
    await eventually(lambda: scene.run(is_dead_end))
    with suppress(MatrixError):
        await scene.push("a.test", last)
    bug_unless(await stays_unseen(scene, *secrets))
