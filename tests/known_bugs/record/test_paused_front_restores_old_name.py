"""A node that is paused while it spreads a display name puts that name back into rooms after a
newer one has reached them.

A node is paused while it carries a new name into a user's rooms. It wakes after a later change, and
puts the older name back.
"""

import time

from tests.known_bugs.rigs.basics import parallel, q, until
from tests.known_bugs.rigs.marks import CONTROL, BugShown, known_bug
from tests.known_bugs.rigs.namespaces import User, WiredCluster

ROOMS = 150


@known_bug("join-races", strict=False, root=True)
def test_paused_front_restores_old_name(world):
    c = WiredCluster(world)
    ada = User(c.nodes[0], "ada")
    rooms = parallel(lambda _: ada.room(), range(ROOMS), 4)

    def rename(name):
        return ada.ok("PUT", f"/profile/{q(ada.id)}/displayname", {"displayname": name})

    def wrong(name):
        return [
            n
            for n in parallel(
                lambda room: ada.state_content(room, "m.room.member", ada.id).get("displayname"),
                rooms,
                4,
            )
            if n != name
        ]

    for number in range(2 if CONTROL else 8):
        # The fronts take the shards' errands in turn. The later tries go round, in case that
        # changes.
        victim = c.nodes[(c.shard_of(ada.id) + max(0, number - 4)) % 3]
        ada.server = next(node for node in c.nodes if node is not victim)
        rename(f"older{number}")
        time.sleep(0.01 + 0.013 * number)
        if not CONTROL:
            victim.pause()
        rename(final := f"newer{number}")
        is_spread = until(lambda: not wrong(final), 20, 0.5)
        victim.resume()
        c.wait()
        time.sleep(2)
        until(lambda: not wrong(final), 20, 2)
        got, profile = wrong(final), ada.ok("GET", f"/profile/{q(ada.id)}")
        print(
            f"attempt {number}: every room had {final!r} before the node woke: {is_spread}. The "
            f"profile is {profile}. "
            f"Expected 0 rooms with another name 20 s later, got {len(got)} {set(got) or ''}"
        )
        if got:
            raise BugShown
