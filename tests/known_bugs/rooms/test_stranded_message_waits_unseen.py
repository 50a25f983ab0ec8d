"""Nobody gives a parent or the state there. A message behind it is not shown if its sender's join
waits too, or a ban of our member does. In the control only a new name waits.
"""

import pytest

from cairn.federation.inbound import stranding
from cairn.rooms.model import Verdict
from tests.federation.test_inbox_trays import verdicts
from tests.federation.test_stranded_messages import CAROL, branch_in, is_shown, scene  # noqa: F401
from tests.known_bugs.rigs.marks import CONTROL, known_bug, verdict
from tests.rooms.room_rig import ADA, BEN

DAN = "@dan:a.test"


@known_bug("missing-parent")
@pytest.mark.parametrize("waiting", [(DAN, "join", DAN), (BEN, "ban", ADA)])
async def test_stranded_message_waits_unseen(scene, waiting):  # noqa: F811
    branch = await branch_in(scene)
    _, first = branch.say(CAROL), branch.say(CAROL)
    change = branch.member(CAROL, displayname="new") if CONTROL else branch.member(*waiting)
    said = branch.say(DAN if DAN in waiting and not CONTROL else CAROL)
    await scene.push("a.test", first, change, said)
    await is_shown(scene, first)
    await scene.run(lambda shard: stranding.show_stranded(shard, scene.room_id))
    got = await verdicts(scene, said)
    verdict([Verdict.ACCEPTED], got, got == [Verdict.ACCEPTED])
