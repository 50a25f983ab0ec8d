"""Past our anchor horizon, a remote member redacts their own message, which no server has any more.

It is acknowledged, and reaches no device. In the control their server still has the message.
"""

from tests.client.readers import timeline
from tests.federation.conftest import new_user, peers  # noqa: F401
from tests.federation.test_past_the_horizon import expired_story, plain_members_redaction
from tests.known_bugs.rigs.basics import need
from tests.known_bugs.rigs.marks import CONTROL, known_bug, verdict


@known_bug("horizon-redactions")
async def test_remote_redaction_is_withheld(cairn, peers, new_user):  # noqa: F811
    story = await expired_story(cairn, peers, new_user)
    redaction = await plain_members_redaction(story)
    if not CONTROL:
        story.host.lacks.add(story.old[0].id)
    need(await story.link.send([redaction]) == {}, "an acknowledgement")
    told = [event["event_id"] for event in timeline(await story.alice.sync(0), story.room.id)]
    verdict([redaction.id], told, told == [redaction.id])
