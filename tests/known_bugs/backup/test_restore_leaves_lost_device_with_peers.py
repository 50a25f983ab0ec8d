"""After a restore, other servers keep listing a lost device of a member who had none at the time
of the backup.

Zoe has no device at the time of the backup, and signs in afterwards. In the control she has one
from before, too.
"""

import time

from tests.known_bugs.rigs.basics import until
from tests.known_bugs.rigs.marks import CONTROL, bug_if, known_bug
from tests.known_bugs.rigs.members import PASSWORD, Member, sign_in


@known_bug("restored-accounts", strict=False, slow=True)
def test_restore_leaves_lost_device_with_peers(world):
    old, synapse = world.blank().create(), world.synapse().start()
    zoe, bob = Member(old, "zoe"), Member(synapse, "bob")
    room = zoe.room(
        initial_state=[
            {"type": "m.room.encryption", "content": {"algorithm": "m.megolm.v1.aes-sha2"}}
        ]
    )
    bob.join(room, old)
    if not CONTROL:
        zoe.ok("POST", "/logout", {})
    # An update that is still queued in the backup is sent again, which makes Synapse ask.
    time.sleep(8)
    bob.ok("POST", "/keys/query", {"device_keys": {zoe.id: []}})
    old.must("backup", "--to", world.backups)
    login = sign_in(old, "zoe", PASSWORD)[1]
    zoe.token, device = login["access_token"], login["device_id"]
    zoe.ok(
        "POST",
        "/keys/upload",
        {
            "device_keys": {
                "user_id": zoe.id,
                "device_id": device,
                "algorithms": [],
                "keys": {f"ed25519:{device}": "k"},
                "signatures": {},
            }
        },
    )

    def is_listed():
        return device in bob.ok("POST", "/keys/query", {"device_keys": {zoe.id: []}})[
            "device_keys"
        ].get(zoe.id, {})

    assert until(is_listed, 20)
    time.sleep(2)
    world.restored(old)
    assert zoe.ask("GET", "/account/whoami")[0] == 401
    until(lambda: not is_listed(), 45, 1)
    print(
        f"Expected Synapse to forget the device that the restore lost. It still lists it: "
        f"{is_listed()}"
    )
    bug_if(is_listed())
