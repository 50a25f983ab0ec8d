"""After a restart, a cut takes messages that an online member who is seconds behind has yet to
fetch.

A cut takes messages that an online member, who is seconds behind after a restart, has yet to fetch.
In the control: no cut.
"""

import time

from tests.known_bugs.rigs.basics import need, q
from tests.known_bugs.rigs.cuts import COMPACTED
from tests.known_bugs.rigs.graphs import Local
from tests.known_bugs.rigs.marks import CONTROL, bug_unless, known_bug


@known_bug("cut-overtakes-reader")
def test_k13_cut_overtakes_online_member(world):
    home = world.cairn(settings={"history.min_age": "7d"}, shards=2, budget="1GB").start()
    alice, bob = Local(home), Local(home, "bob")
    room = alice.own_room()
    bob.ok("POST", f"/join/{q(room.id)}", {})
    since, began = bob.sync_since()["next_batch"], time.monotonic()
    sent = [alice.post(room, f"message {n}") for n in range(300)]
    time.sleep(2)
    home.stop()
    # Any fault that empties the front's memory of the room, from which it would still serve them.
    home.start()
    if not CONTROL:
        home.run("compact", "--keep-newest", "20")
    lag = time.monotonic() - began
    reply = bob.ok("GET", f"/sync?timeout=0&since={q(since)}")["rooms"]["join"][room.id]["timeline"]
    need(reply["limited"], "a limited sync")
    seen, token, is_marked = (
        [each["event_id"] for each in reply["events"]],
        reply["prev_batch"],
        False,
    )
    for _ in range(20):
        page = bob.ok(
            "GET", f"/rooms/{q(room.id)}/messages?dir=b&limit=50&from={q(token)}&to={q(since)}"
        )
        seen += [each["event_id"] for each in page["chunk"]]
        is_marked |= COMPACTED in page
        if not (token := page.get("end")):
            break
    got = len(set(seen) & set(sent))
    print(
        f"expected: all 300 messages, for a member whose last sync was {lag:.0f} s ago\n"
        f"got:      {got}; the pages had the compacted answer: {is_marked}"
    )
    bug_unless(got == 300)
