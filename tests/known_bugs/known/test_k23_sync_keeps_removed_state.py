"""When resolution removes a state key, a syncing client keeps it, and so shows a member who is
not in the room.

Resolution removes a member and a topic, and a syncing client keeps both. In the control: both keys
had an earlier value, which comes back.
"""

import time

from tests.known_bugs.rigs.basics import need, until
from tests.known_bugs.rigs.graphs import LEVELS, MEMBER, TOPIC, Federation, Graph, Local
from tests.known_bugs.rigs.marks import CONTROL, bug_unless, known_bug
from tests.known_bugs.rigs.members import timeline


@known_bug("removed-state")
def test_k23_sync_keeps_removed_state(world):
    home = world.cairn(shards=2, budget="1GB").start()
    remote, alice = Federation(world, home), Local(home)
    peer, other = remote.peer(), remote.peer()
    moderator, eve = other.user("moderator"), other.user("eve")
    room = Graph(peer, levels={moderator: 50})
    room.join(moderator)
    room.add(room.admin, "m.room.encryption", {"algorithm": "m.megolm.v1.aes-sha2"}, "")
    if CONTROL:
        room.add(room.admin, TOPIC, {"topic": "old"}, "")
        room.join(eve)
        room.add(eve, MEMBER, {"membership": "leave"}, eve)
    alice.join(room)
    held, since, left = {}, None, []

    def follow():
        nonlocal since
        reply = alice.sync_since(since)
        since, part = reply["next_batch"], reply.get("rooms", {}).get("join", {}).get(room.id, {})
        left.extend(reply.get("device_lists", {}).get("left", []))
        for event in part.get("state", {}).get("events", []) + timeline(reply, room.id):
            if "state_key" in event:
                held[event["type"], event["state_key"]] = event["content"]

    follow()
    fork = list(room.tips)
    closing = [
        room.add(room.admin, LEVELS, room.levels | {"users": {room.admin: 100}}, ""),
        room.add(room.admin, "m.room.join_rules", {"join_rule": "invite"}, ""),
    ]
    losers = [room.add(moderator, TOPIC, {"topic": "loser"}, "", prev=fork, aside=True)]
    losers.append(room.join(eve, prev=losers, aside=True))
    other.send(room, *losers)
    need(until(lambda: alice.membership(room, eve) == "join"), "the join")
    follow()
    peer.send(room, *closing)
    need(
        until(lambda: alice.membership(room, eve) != "join" and alice.topic(room) != "loser"),
        "the resolution",
    )
    time.sleep(2)
    follow()
    true = alice.membership(room, eve) or "leave", alice.topic(room)
    got = (
        held.get((MEMBER, eve), {}).get("membership", "leave"),
        held.get((TOPIC, ""), {}).get("topic") or None,
    )
    print(
        f"expected: eve's membership and the topic as in /state, {true}\n"
        f"got:      {got}; eve is in device_lists.left: {eve in left}"
    )
    bug_unless(got == true)
