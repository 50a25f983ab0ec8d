"""0.5.0 showed a message whose parent and auth event are lost. The upgrade judges it again.
In the control only its parent is lost.
"""

from cairn.rooms.intake.stranded import Waiting
from cairn.rooms.model import Verdict
from cairn.rooms.repair.old_verdicts import judge_again
from tests.federation.test_inbox_trays import verdicts
from tests.federation.test_stranded_messages import CAROL, branch_in, in_room, is_shown, scene
from tests.rigs.known_bugs import CONTROL, bug_unless, known_bug

__all__ = ["scene"]


@known_bug("upgrade-from-0-5-misjudges")
async def test_it_stays_shown(scene, monkeypatch):
    branch = await branch_in(scene)
    if not CONTROL:
        branch.member(CAROL, displayname="Carol")
    branch.say(CAROL)
    with monkeypatch.context() as old:
        old.setattr(Waiting, "authorises", lambda *_: True)
        await scene.push("a.test", said := branch.say(CAROL))
        await is_shown(scene, said)
    await in_room(scene, judge_again)
    bug_unless(await verdicts(scene, said) == [Verdict.ACCEPTED])
