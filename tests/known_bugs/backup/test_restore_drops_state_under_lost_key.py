"""If the key was rotated after the backup, the restored server lacks its own later bans and
state, and differs from its peers, until the operator lists the lost key.

The key is rotated after the backup, and then our moderator bans a user in a room shared with
Synapse. The control does not rotate.
"""

import time

from tests.known_bugs.rigs.basics import q, until
from tests.known_bugs.rigs.marks import CONTROL, BugShown, known_bug
from tests.known_bugs.rigs.members import Member


@known_bug("restored-rooms", slow=True)
def test_restore_drops_state_under_lost_key(world):
    old, synapse = world.blank().create(), world.synapse().start()
    ada, bob, eve = Member(old, "ada"), Member(synapse, "bob"), Member(synapse, "eve")
    room = ada.room(topic="before")
    bob.join(room, old)
    eve.join(room, old)
    first = eve.say(room, "before the backup")
    assert until(lambda: ada.sees(room, first), 20)
    old.must("backup", "--to", world.backups)
    if not CONTROL:
        old.must("key", "rotate")
        time.sleep(2)
    ada.ok("POST", f"/rooms/{q(room)}/ban", {"user_id": eve.id})
    ada.ok("PUT", f"/rooms/{q(room)}/state/m.room.topic/", {"topic": "after"})
    own = ada.say(room, "our own, after the backup")
    assert until(lambda: bob.sees(room, own), 30)
    theirs = bob.say(room, "theirs, after the backup")
    assert until(lambda: ada.sees(room, theirs), 20)
    time.sleep(2)

    new = world.restored(old)
    if not CONTROL:
        new.must("key", "rotate")  # As the manual says.
    until(lambda: ada.sees(room, theirs), 20)
    later = bob.say(room, "after the restore")
    has_later = until(lambda: ada.sees(room, later), 40)

    def view(member):
        state = member.state(room)
        return state["m.room.member", eve.id]["content"]["membership"], state["m.room.topic", ""][
            "content"
        ]["topic"]

    until(lambda: view(ada) == view(bob), 30, 1)
    status = new.json("status")
    print(f"Eve's membership and the topic: expected {view(bob)} as on Synapse, got {view(ada)}")
    print(
        f"Synapse's later message arrived: {has_later}. Our own lost one: "
        f"{ada.sees(room, own)}. cairn status, healthy: {status['healthy']}"
    )
    if view(ada) == view(bob):
        return
    print("cairn key retry:", new.attempt("key", "retry", room))
    until(lambda: view(ada) == view(bob), 15, 1)
    print(
        "After that:",
        view(ada),
        "\ncairn verify --against:",
        new.attempt("verify", "--against", synapse.server_name),
    )
    raise BugShown
