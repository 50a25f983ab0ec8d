"""Changing one's display name clears the unread counts and mentions of every room."""

import time

from tests.known_bugs.rigs.basics import q, until
from tests.known_bugs.rigs.marks import CONTROL, bug_if, known_bug
from tests.known_bugs.rigs.members import Member, section
from tests.known_bugs.rigs.web import Gateway


@known_bug("unread-counts")
def test_profile_change_reads_everything(world):
    c = world.serve()
    alice, bob, gateway = Member(c, "alice"), Member(c, "bob"), Gateway(world)
    rooms = [alice.room() for _ in range(3)]
    for room in rooms:
        bob.do(room, "join")
    bob.pusher(gateway.url)
    for room in rooms:
        alice.say(room, "one")
        alice.say(room, "two")
        last = alice.say(room, "bob, please answer", **{"m.mentions": {"user_ids": [bob.id]}})
    assert until(lambda: gateway.got(last), 20)

    def counts():
        reply = bob.sync(fresh=True)
        unread = [section(reply, "join", room)["unread_notifications"] for room in rooms]
        return [(u["notification_count"], u["highlight_count"]) for u in unread], sum(
            not n["read"] for n in bob.ok("GET", "/notifications")["notifications"]
        )

    before = counts()
    assert before == ([(3, 1)] * 3, 9), before
    who = alice if CONTROL else bob
    who.ok("PUT", f"/profile/{q(who.id)}/displayname", {"displayname": "A new name"})
    assert until(
        lambda: all(
            bob.ok("GET", f"/rooms/{q(r)}/state/m.room.member/{q(who.id)}").get("displayname")
            == "A new name"
            for r in rooms
        ),
        20,
    )
    time.sleep(2.5)
    after = counts()
    print(
        f"expected: (notifications, highlights) stay {before[0]}, with {before[1]} unread in "
        f"/notifications"
    )
    print(
        f"got: {after[0]}, with {after[1]} unread; the last badge pushed is "
        f"{gateway.taken[-1]['counts']['unread']}"
    )
    bug_if(after != before)
