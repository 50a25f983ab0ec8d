"""A chat with many unread messages gains a third member. In the control it does not."""

from tests.client.test_answers_past_limits import pair, unread
from tests.moderation.moderating import newcomer
from tests.rigs.basics import parallel
from tests.rigs.known_bugs import CONTROL, known_bug, verdict


@known_bug("old-unread-goes-by-todays-size")
def test_the_count_stays(cairn):
    writer, reader, room = pair(cairn)
    reader.ok("PUT", "/pushrules/global/underride/.m.rule.message/actions", {"actions": []})
    parallel(lambda _: writer.say(room), range(400))
    if not CONTROL:
        newcomer(cairn).join(room)
    got = unread(reader, room)
    verdict(400, got, got == 400)
