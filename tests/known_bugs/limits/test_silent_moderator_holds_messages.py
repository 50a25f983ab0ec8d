"""A message's harmless parent never comes, and the server of one of the room's moderators is
silent. In the control it answers.
"""

from cairn.federation.fetch.shard.fetch_plans import Answer
from tests.federation.test_inbox_trays import verdicts
from tests.federation.test_stranded_messages import CAROL, scene  # noqa: F401
from tests.federation.test_unseen_bans import moderated, questions_in
from tests.rigs.known_bugs import CONTROL, bug_unless, known_bug
from tests.rigs.waiting import eventually


@known_bug("silent-moderator-holds-messages")
async def test_the_message_is_shown(scene):  # noqa: F811
    async def is_shown():
        return await verdicts(scene, said) != [None]

    async def is_decided():
        return len(questions_in(scene)) > 1 or await is_shown()

    branch = await moderated(scene)
    scene.answers[""] = Answer.HELPED if CONTROL else Answer.UNHEARD
    _, said = branch.say(CAROL), branch.say(CAROL)
    await scene.push("a.test", said)
    await eventually(is_decided)
    bug_unless(await is_shown())
