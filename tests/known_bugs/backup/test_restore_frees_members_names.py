"""After a restore anyone can register the name of a lost account, and gets its private rooms,
their history and its power there.

An account that is newer than the backup is in a private room on Synapse. After the restore someone
else asks for its name. In the control the account is older than the backup.
"""

from tests.known_bugs.rigs.basics import q, until
from tests.known_bugs.rigs.marks import CONTROL, bug_if, known_bug
from tests.known_bugs.rigs.members import Member
from tests.known_bugs.rigs.web import call


@known_bug("restored-accounts")
def test_restore_frees_members_names(world):
    old, synapse = world.blank().create(), world.synapse().start()
    ada, bob = Member(old, "ada"), Member(synapse, "bob")
    room = bob.room("private_chat")

    def bring_in(member):
        bob.ok("POST", f"/rooms/{q(room)}/invite", {"user_id": member.id})
        until(lambda: member.ask("POST", f"/join/{q(room)}", {})[0] == 200, 20)
        assert until(
            lambda: bob.state(room)["m.room.member", member.id]["content"]["membership"] == "join",
            20,
        )

    bring_in(ada)
    carol = Member(old, "carol") if CONTROL else None
    old.must("backup", "--to", world.backups)
    carol = carol or Member(old, "carol")
    bring_in(carol)
    levels = bob.state(room)["m.room.power_levels", ""]["content"]
    levels["users"][carol.id] = 100
    bob.ok("PUT", f"/rooms/{q(room)}/state/m.room.power_levels/", levels)
    secret = bob.say(room, "for members only")
    assert until(lambda: carol.sees(room, secret), 20)

    new = world.restored(old)
    assert until(lambda: ada.sees(room, secret), 60), "the room did not catch up"
    wish = {"username": "carol", "password": "another-person-2", "auth": {"type": "m.login.dummy"}}
    status, reply = call(new.port, "POST", "/register", wish)
    print(
        f"Registering carol again: expected M_USER_IN_USE, or an account with no rooms. Got "
        f"{status} {reply.get('errcode', '')}"
    )
    if status != 200:
        return
    carol.token = reply["access_token"]
    is_synced = bool(
        until(lambda: room in carol.ok("GET", "/sync").get("rooms", {}).get("join", {}), 5)
    )
    reads = carol.sees(room, secret)
    status, reply = carol.ask(
        "PUT", f"/rooms/{q(room)}/state/m.room.name/", {"name": "renamed by the newcomer"}
    )
    rules = status == 200 and bool(until(lambda: bob.sees(room, reply["event_id"]), 20))
    print(
        f"The newcomer has the private room in /sync: {is_synced}; reads its history: {reads}; "
        f"renames it, also on Synapse: {rules}"
    )
    bug_if(is_synced or reads or rules)
