"""0.5.0 showed messages whose parent and auth event are lost. Only that event can judge them."""

import pytest

from cairn.rooms.intake.stranded import Waiting
from cairn.rooms.model import Verdict
from cairn.rooms.repair.old_verdicts import judge_again
from tests.federation.test_inbox_trays import verdicts
from tests.federation.test_stranded_messages import CAROL, branch_in, in_room, is_shown, scene

__all__ = ["scene"]


@pytest.mark.parametrize("membership", ["join", "leave"])
async def test_each_is_withdrawn_and_only_a_sound_one_comes_back(scene, monkeypatch, membership):
    branch = await branch_in(scene)
    cited = branch.member(CAROL, membership=membership, displayname="Carol")
    parent = branch.say(CAROL)
    with monkeypatch.context() as old:
        old.setattr(Waiting, "authorises", lambda *_: True)
        await scene.push("a.test", said := branch.say(CAROL))
        await is_shown(scene, said)
    await in_room(scene, judge_again)
    assert await verdicts(scene, said) != [Verdict.ACCEPTED]

    await scene.push("a.test", cited, parent)
    await is_shown(scene, cited)
    if membership == "join":
        await is_shown(scene, said)
    else:
        assert await verdicts(scene, said) != [Verdict.ACCEPTED]
