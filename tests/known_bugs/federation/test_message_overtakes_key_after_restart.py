"""After a restart, room messages reach another server in earlier transactions than the room keys
that were sent before them.

After a restart, room messages reach another server in earlier transactions than the room keys that
were sent before them. In the control: no restart.
"""

from tests.known_bugs.rigs.basics import need, until
from tests.known_bugs.rigs.marks import CONTROL, known_bug, verdict
from tests.known_bugs.rigs.members import Member
from tests.known_bugs.rigs.peers import Resident


@known_bug("key-overtaken", strict=False)
def test_message_overtakes_key_after_restart(world):
    home = world.cairn(shards=16, settings={"processes.shard_workers": "2"})
    peer = Resident(world, home)
    world.start()
    users = [Member(home, f"user{number}") for number in range(12)]
    rooms = [peer.join(user.room()).id for user in users]
    for attempt in range(3):
        peer.status = 503  # For a few seconds.
        names = [f"{attempt}-{number}" for number in range(len(users))]
        for name, user, room in zip(names, users, rooms, strict=True):
            need(
                user.to_device(peer.user, {"key_for": name}, "m.room.encrypted")[0] == 200,
                "the key",
            )
            user.say(room, name)
        if not CONTROL:
            home.stop()
        peer.status = 200
        if not CONTROL:
            home.start()

        def places():
            keys, messages = {}, {}
            for number, transaction in enumerate(peer.taken()):
                for edu in transaction["edus"]:
                    if edu["edu_type"] == "m.direct_to_device":
                        keys.setdefault(
                            edu["content"]["messages"][peer.user]["*"]["key_for"], number
                        )
                for pdu in transaction["pdus"]:
                    messages.setdefault(pdu["content"].get("body"), number)
            return all(name in keys and name in messages for name in names) and {
                name: (keys[name], messages[name]) for name in names
            }

        early = {
            name: at
            for name, at in need(until(places, 60), "the deliveries").items()
            if at[1] < at[0]
        }
        if early:
            break
    got = (
        f"{len(early)} of {len(names)} messages came first; (key's transaction, message's): {early}"
    )
    verdict("each key comes no later than its message", got, not early)
