"""A room of eleven with an unread message gains a member. In the control it does not."""

from tests.client.test_answers_past_limits import pair, unread
from tests.moderation.moderating import newcomer
from tests.rigs.known_bugs import CONTROL, known_bug, verdict


@known_bug("old-unread-goes-by-todays-size")
def test_the_count_stays(cairn):
    writer, reader, room = pair(cairn)
    quiet = {"conditions": [{"kind": "room_member_count", "is": ">11"}], "actions": []}
    reader.ok("PUT", "/pushrules/global/override/crowds", quiet)
    for _ in range(9):
        newcomer(cairn).join(room)
    writer.say(room)
    if not CONTROL:
        newcomer(cairn).join(room)
    got = unread(reader, room)
    verdict(1, got, got == 1)
