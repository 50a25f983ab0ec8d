"""In sliding sync, a room outside the window that gets a message while its shard is being asked
is not moved up or sent.

Two rooms of one shard, both outside the window, get a message at about the same time. One is never
sent.
"""

import threading
import time

from tests.known_bugs.rigs.basics import until
from tests.known_bugs.rigs.marks import CONTROL, bug_if, known_bug
from tests.known_bugs.rigs.members import Member, Sliding, window
from tests.known_bugs.rigs.servers import shard_of

SIZE, ROUNDS = 5, 60


@known_bug("sync-misses-news", strict=False)
def test_sliding_misses_active_room(world):
    c = world.serve()
    alice, bob = Member(c, "alice"), Member(c, "bob")
    by_shard = {}
    while sum(len(rooms) > 1 for rooms in by_shard.values()) < 8:
        room = alice.room()
        bob.do(room, "join")
        by_shard.setdefault(shard_of(room), []).append(room)
    pairs = [rooms[:2] for rooms in by_shard.values() if len(rooms) > 1]
    for rooms in by_shard.values():
        for room in rooms:
            alice.say(room)
    sliding, seen, stop, errors = Sliding(bob, window(SIZE)), set(), threading.Event(), []

    def read(timeout):
        for news in sliding(timeout)["rooms"].values():
            seen.update(e["event_id"] for e in news.get("timeline", []))

    def poll():
        try:
            while not stop.is_set():
                read(2000)
        except Exception as error:
            errors.append(error)

    read(0)
    world.cleanups.callback(stop.set)
    (poller := threading.Thread(target=poll, daemon=True)).start()
    print(f"bob is in {sum(map(len, by_shard.values()))} rooms, and long-polls a window of {SIZE}")
    print("expected: a room that gets a message comes to the top of the list, and is sent")
    for number in range(ROUNDS):
        first, second = pairs[number % len(pairs)]
        said = {}
        time.sleep(0.1)
        (other := threading.Thread(target=lambda: said.update({first: alice.say(first)}))).start()
        time.sleep(0.5 if CONTROL else number % 10 * 0.0005)
        said[second] = alice.say(second)
        other.join()
        assert len(said) == 2
        if not until(lambda: seen >= set(said.values()), 10, 0.02):
            stop.set()
            poller.join()
            assert not errors, errors
            read(0)
            read(0)
            missed = [room for room, event in said.items() if event not in seen]
            fresh = Sliding(bob, window(SIZE, conn_id="other"))()["rooms"]
            print(
                f"got: in round {number + 1}, {len(missed)} of the 2 rooms did not come in 10 s "
                f"of long-polls, nor in two syncs with timeout=0"
            )
            print(
                f"     a new connection has it in the same window: "
                f"{[room in fresh for room in missed]}"
            )
            bug_if(bool(missed))
            return
    stop.set()
    poller.join()
    print(f"got: both rooms came in each of {ROUNDS} rounds")
