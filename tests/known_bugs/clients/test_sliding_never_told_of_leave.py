"""A sliding-sync connection is never told that the user left a room which it was sent, if the
room has since slid out of the window.
"""

from tests.known_bugs.rigs.marks import CONTROL, bug_if, known_bug
from tests.known_bugs.rigs.members import Member, Sliding, window


@known_bug("sync-misses-news")
def test_sliding_never_told_of_leave(world):
    c = world.serve()
    alice, bob = Member(c, "alice"), Member(c, "bob")
    laptop = Member(c, "bob", login=True)
    room, *others = rooms = [alice.room() for _ in range(4)]
    for each in rooms:
        bob.do(each, "join")
    alice.say(room)
    sliding, memberships = Sliding(bob, window(2)), []

    def read(timeout=0):
        reply = sliding(timeout)
        news = reply["rooms"].get(room, {})
        events = news.get("timeline", []) + news.get("required_state", [])
        memberships.extend(
            e["content"]["membership"]
            for e in events
            if e["type"] == "m.room.member" and e["state_key"] == bob.id
        )
        return reply

    read()
    assert memberships[-1:] == ["join"], memberships
    for each in others[:1] if CONTROL else others:  # With only one, the room stays in the window.
        alice.say(each)
    read()
    laptop.do(room, "leave")
    read()
    read(2000)
    sliding.body = window(100)
    last = read()
    print("expected: the connection, which was sent the room as joined, is sent bob's leave")
    print(
        f"got: the last membership that it was sent is {memberships[-1]!r}, even with the whole "
        f"list in view (count {last['lists']['all']['count']})"
    )
    bug_if(memberships[-1] != "leave")
