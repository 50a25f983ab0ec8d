"""A member unmutes a room with an unread message, and their next sync lacks the new count.
In the control another message follows.
"""

from tests.known_bugs.rigs.basics import q, until
from tests.known_bugs.rigs.marks import CONTROL, bug_unless, known_bug
from tests.known_bugs.rigs.members import Member


@known_bug("unread-counts", strict=False)
def test_unmuting_sends_no_count(world):
    home = world.cairn().start()
    ada, bob = Member(home, "ada"), Member(home, "bob")
    ada.join(room := bob.room(), home)
    rule = f"/pushrules/global/room/{q(room)}"
    ada.ok("PUT", rule, {"actions": []})
    bob.say(room)
    ada.sync()
    ada.ok("DELETE", rule)
    if CONTROL:
        bob.say(room)

    def is_told():
        news = ada.sync().get("rooms", {}).get("join", {}).get(room, {})
        return news.get("unread_notifications", {}).get("notification_count")

    bug_unless(until(is_told, 5))
