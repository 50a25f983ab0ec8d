"""After a member's ban, the older of two threads gets a reply. In the control, neither does."""

from tests.known_bugs.steps import in_thread
from tests.moderation.moderating import newcomer
from tests.rigs.basics import q
from tests.rigs.known_bugs import CONTROL, known_bug, verdict


@known_bug("threads-tell-of-later-replies")
def test_their_list_of_threads_keeps_its_order(cairn):
    host, banned = newcomer(cairn), newcomer(cairn)
    banned.join(room := host.room())
    for root in (roots := [host.say(room), host.say(room)]):
        host.say(room, **in_thread(root))
    host.do(room, "ban", banned.id)
    host.say(room, **{} if CONTROL else in_thread(roots[0]))
    listed = banned.ok("GET", f"/_matrix/client/v1/rooms/{q(room)}/threads")["chunk"]
    verdict(roots[::-1], got := [each["event_id"] for each in listed], got == roots[::-1])
