"""After a change of push rules or of the ignore list, the pushed unread count leaves out every
room that has had no news since.
"""

import time

from tests.known_bugs.rigs.basics import NAME, q, until
from tests.known_bugs.rigs.marks import CONTROL, bug_if, known_bug
from tests.known_bugs.rigs.members import Member
from tests.known_bugs.rigs.web import Gateway


@known_bug("unread-counts")
def test_push_badge_forgets_rooms(world):
    c = world.serve()
    alice, bob, gateway = Member(c, "alice"), Member(c, "bob"), Gateway(world)
    quiet, busy = rooms = [alice.room() for _ in range(2)]
    for room in rooms:
        bob.do(room, "join")
    bob.pusher(gateway.url)

    def badge_after_message(room):
        event = alice.say(room)
        pushed = until(lambda: gateway.got(event), 40)["counts"]["unread"]
        time.sleep(1.5)
        return pushed, sum(
            r["unread_notifications"]["notification_count"]
            for r in bob.sync(fresh=True)["rooms"]["join"].values()
        )

    for _ in range(3):
        badge_after_message(quiet)
    got = badge_after_message(busy)
    assert got == (4, 4), got
    if not CONTROL:
        bob.ok(
            "PUT", "/pushrules/global/content/kettle", {"pattern": "kettle", "actions": ["notify"]}
        )
    time.sleep(2)
    results = {"a new keyword rule": badge_after_message(busy)}
    badge_after_message(quiet)
    badge_after_message(busy)
    if not CONTROL:
        bob.ok(
            "PUT",
            f"/user/{q(bob.id)}/account_data/m.ignored_user_list",
            {"ignored_users": {f"@stranger:{NAME}": {}}},
        )
    time.sleep(2)
    results["ignoring a stranger"] = badge_after_message(busy)
    print(
        "expected: counts.unread is the sum of the rooms' notification counts"
        + (" (control: neither step is taken)" if CONTROL else "")
    )
    for name, (pushed, true) in results.items():
        print(f"got: after {name}: {pushed} pushed, while /sync sums to {true}")
    bug_if(any(pushed != true for pushed, true in results.values()))
