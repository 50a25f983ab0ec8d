"""After a restore a room asks its peers once, in one member's name, so if that member was banned
or the peer is away it stays behind until someone else speaks.

After the backup one of our two members is banned from a room on Synapse. In the control nobody is
banned.
"""

import time

from tests.known_bugs.rigs.basics import q, until
from tests.known_bugs.rigs.marks import CONTROL, bug_if, known_bug
from tests.known_bugs.rigs.members import Member


@known_bug("restored-rooms", slow=True)
def test_restore_asks_for_one_member(world):
    old, synapse = world.blank().create(), world.synapse().start()
    ada, zoe, bob = Member(old, "ada"), Member(old, "zoe"), Member(synapse, "bob")
    room = bob.room()
    ada.join(room, synapse)
    zoe.join(room, synapse)
    first = bob.say(room, "before the backup")
    assert until(lambda: zoe.sees(room, first), 20)
    old.must("backup", "--to", world.backups)
    own = zoe.say(room, "our own, after the backup")
    assert until(lambda: bob.sees(room, own), 20)
    if not (CONTROL):
        bob.ok("POST", f"/rooms/{q(room)}/ban", {"user_id": ada.id})
    theirs = bob.say(room, "theirs, after the backup")
    assert until(lambda: zoe.sees(room, theirs), 20)
    time.sleep(2)

    world.restored(old)
    has_both = until(lambda: zoe.sees(room, own) and zoe.sees(room, theirs), 75, 1)
    here, there = (
        each.state(room)["m.room.member", ada.id]["content"]["membership"] for each in (zoe, bob)
    )
    print(
        f"Expected both lost messages back, and ada's membership {there!r} as on Synapse. Got "
        f"both: {has_both}, membership {here!r}"
    )
    if here != there:
        print(
            "A send by the banned member:",
            ada.ask(
                "PUT",
                f"/rooms/{q(room)}/send/m.room.message/x",
                {"msgtype": "m.text", "body": "still here"},
            ),
        )
    bug_if(not has_both or here != there)
