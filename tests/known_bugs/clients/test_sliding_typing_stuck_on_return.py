"""A sliding-sync connection keeps a typist who stopped while the room was out of its window.

Someone stops typing while the room is out of a sliding window. When it returns, the connection is
not told.
"""

from tests.known_bugs.rigs.basics import q
from tests.known_bugs.rigs.marks import CONTROL, bug_if, known_bug
from tests.known_bugs.rigs.members import Member, Sliding, window


@known_bug("sync-misses-news")
def test_sliding_typing_stuck_on_return(world):
    c = world.serve()
    alice, bob = Member(c, "alice"), Member(c, "bob")
    other, room = rooms = [alice.room() for _ in range(2)]
    for each in rooms:
        bob.do(each, "join")
    alice.say(room)
    sliding, typists = (
        Sliding(bob, window(2 if CONTROL else 1, extensions={"typing": {"enabled": True}})),
        [[]],
    )

    def read(timeout=0):
        reply = sliding(timeout)
        if event := reply["extensions"].get("typing", {}).get("rooms", {}).get(room):
            typists.append(event["content"]["user_ids"])
        return reply

    read()
    alice.ok("PUT", f"/rooms/{q(room)}/typing/{q(alice.id)}", {"typing": True})
    read()
    assert typists[-1] == [alice.id], typists
    alice.say(other)
    read()
    alice.ok("PUT", f"/rooms/{q(room)}/typing/{q(alice.id)}", {"typing": False})
    alice.say(room)
    assert room in read()["rooms"]
    read(2000)
    read()
    print("expected: once the room is in view again, the last m.typing for it is empty")
    print(f"got: {typists[-1]}")
    bug_if(bool(typists[-1]))
