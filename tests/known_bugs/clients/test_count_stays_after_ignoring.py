"""Bob ignores someone who has mentioned him, so his count falls to 0. In the control the room
then has other news.

Bob ignores someone who has mentioned him, so his count falls to 0. In the control the room then has
other news.
"""

from tests.known_bugs.rigs.basics import q
from tests.known_bugs.rigs.marks import CONTROL, bug_if, known_bug
from tests.known_bugs.rigs.members import Member, Sliding, section, window


@known_bug("unread-counts")
def test_count_stays_after_ignoring(world):
    c = world.serve()
    bob, pest = Member(c, "bob"), Member(c, "pest")
    room = bob.room()
    pest.do(room, "join")
    pest.say(room, **{"m.mentions": {"user_ids": [bob.id]}})
    sliding = Sliding(bob, window(5))

    def of_sync(reply):
        return (
            (section(reply, "join", room) or {})
            .get("unread_notifications", {})
            .get("highlight_count", 1)
        )

    def of_sliding(reply):
        return reply.get("rooms", {}).get(room, {}).get("highlight_count", 1)

    assert of_sync(bob.sync()) == of_sliding(sliding()) == 1
    bob.ok(
        "PUT",
        f"/user/{q(bob.id)}/account_data/m.ignored_user_list",
        {"ignored_users": {pest.id: {}}},
    )
    if CONTROL:
        bob.ok("PUT", f"/rooms/{q(room)}/state/m.room.topic/", {"topic": "news"})
    assert of_sync(bob.sync(fresh=True)) == 0
    held = (
        min(of_sync(bob.sync(t)) for t in (0, 1000)),
        min(of_sliding(sliding(t)) for t in (0, 1000)),
    )
    print("the devices hold", held, "and a new one gets 0")
    bug_if(any(held))
