"""Past 5,000 member changes, a lazy-loading client is told of none of them, so it keeps banned
members as joined.

A lazy-loading client that is away for over 5,000 member changes is never told that a member whom it
knows was banned. In the control: 4,000.
"""

from tests.known_bugs.rigs.basics import need, q
from tests.known_bugs.rigs.graphs import MEMBER, Federation, Graph, Local
from tests.known_bugs.rigs.marks import CONTROL, bug_unless, known_bug


@known_bug("sync-misses-news")
def test_k29_lazy_sync_drops_member_changes(world):
    home = world.cairn(shards=2, budget="1GB").start()
    remote, alice = Federation(world, home), Local(home)
    peer = remote.peer()
    room, known = Graph(peer), [peer.user(name) for name in ("aaa", "mmm", "zzz")]
    for user in known:
        room.join(user)
    alice.join(room)
    peer.send(room, *(room.say(user, "hello") for user in known))
    alice.awaits(room, room.tips[0])
    lazy = "/sync?timeout=0&filter=" + q(
        '{"room":{"state":{"lazy_load_members":true},"timeline":{"limit":10}}}'
    )
    # Enough to authorise them, and it keeps the test's graph small.
    since, base = alice.ok("GET", lazy)["next_batch"], room.state_after(room.tips)
    half, events = 2000 if CONTROL else 5200, []
    for user in known:
        events.append(room.add(room.admin, MEMBER, {"membership": "ban"}, user, state=base))
        events += [
            room.join(peer.user(f"n{len(events)}x{n}"), state=base)
            for n in range(half if user != known[-1] else 0)
        ]
    events += [room.say(room.admin, "later", state=base) for _ in range(20)]
    for start in range(0, len(events), 50):
        need(not peer.send(room, *events[start : start + 50]), "the events")
    alice.awaits(room, events[-1])
    home.stop()
    home.start()  # Or a front that still follows the room answers from memory, in full.
    reply = alice.ok("GET", f"{lazy}&since={q(since)}")["rooms"]["join"][room.id]
    told = {
        each["state_key"]: each["content"]["membership"]
        for each in reply["state"]["events"]
        if each["type"] == MEMBER
    }
    got = [told.get(user) for user in known]
    print(
        f"expected: the limited sync has the bans of all three members whom the client knows\n"
        f"got:      {got}, among {len(told)} of {2 * half + 3} changes"
    )
    bug_unless(got == ["ban"] * 3)
