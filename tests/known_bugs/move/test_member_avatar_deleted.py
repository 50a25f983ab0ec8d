"""`media.max_age` and `cairn budget free --class uploads` delete a member's current avatar if
another account uploaded the file.

A member's current avatar is deleted if another account uploaded it, or if it is set for one room.
"""

import time

from tests.known_bugs.rigs.basics import q, until
from tests.known_bugs.rigs.marks import CONTROL, bug_if, known_bug
from tests.known_bugs.rigs.members import Member


@known_bug("avatars-deleted")
def test_member_avatar_deleted(world):
    server = world.up("server", "--budget", "1GB", "--shards", 4)
    alice, bob, carol, clerk = (Member(server, name) for name in ("alice", "bob", "carol", "clerk"))
    avatars = {
        "own upload": alice.upload(b"alice" * 100),
        "set by an admin": (bob if CONTROL else clerk).upload(b"bob" * 100),
        "for one room": carol.upload(b"carol" * 100),
    }
    other = alice.upload(b"no avatar" * 100)
    alice.ok("PUT", f"/profile/{q(alice.id)}/avatar_url", {"avatar_url": avatars["own upload"]})
    assert (
        server.admin(
            "PUT",
            f"/_synapse/admin/v2/users/{q(bob.id)}",
            {"avatar_url": avatars["set by an admin"]},
        )[0]
        == 200
    )
    assert bob.ok("GET", f"/profile/{q(bob.id)}")["avatar_url"] == avatars["set by an admin"]
    room = carol.room()
    carol.ok(
        "PUT",
        f"/rooms/{q(room)}/state/m.room.member/{q(carol.id)}",
        {"membership": "join", "avatar_url": avatars["for one room"]},
    )
    if CONTROL:
        carol.ok(
            "PUT", f"/profile/{q(carol.id)}/avatar_url", {"avatar_url": avatars["for one room"]}
        )
    server.stop()
    server.settings["media.max_age"] = "1s"
    server.up()
    assert until(lambda: alice.download(other) is None, 100), "nothing expired"
    time.sleep(20 if CONTROL else 0)
    until(lambda: CONTROL or alice.download(avatars["set by an admin"]) is None, 30)
    gone = [kind for kind, uri in avatars.items() if alice.download(uri) is None]
    print(f"expected: members' current avatars stay; got: deleted are {gone}")
    # An avatar for one room is reported, but not judged: the manual can be read either way.
    bug_if(bool(set(gone) - {"for one room"}))
