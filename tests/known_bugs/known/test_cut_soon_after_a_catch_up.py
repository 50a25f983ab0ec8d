"""A server that was written off is sent only a room's newest events on its return. A cut that comes
before it has fetched the rest takes them for good.

In the control: no cut.
"""

import time

from tests.known_bugs.rigs.basics import need, q, until
from tests.known_bugs.rigs.graphs import Federation, Graph, Local
from tests.known_bugs.rigs.marks import CONTROL, bug_unless, known_bug


@known_bug("cut-before-delivery", strict=False, slow=True)
def test_cut_soon_after_a_catch_up(world):
    home = world.cairn(
        settings={"federation.patience": "5s"},
        shards=2,
        budget="1GB",
    ).start()
    remote, alice = Federation(world, home), Local(home)
    peer = remote.peer()
    room = Graph(peer)
    alice.join(room)
    known = alice.say(room, "before")
    peer.is_down = True  # To Cairn, this is what a dead uplink looks like.
    sent = [alice.post(room, f"message {n}") for n in range(30)]
    time.sleep(20)
    peer.is_down = False
    peer.transaction()
    need(until(lambda: sent[-1] in room.events, 90), "the peer was never caught up")
    time.sleep(5)
    if not CONTROL:
        home.run("compact", "--keep-newest", "3")
    # It asks for the rest in every way that there is.
    had, fed = set(room.events), f"/{q(room.id)}"
    for pdu in (
        peer.ask(
            "POST",
            "/v1/get_missing_events" + fed,
            {"earliest_events": [known], "latest_events": sent[-1:], "limit": 100},
        )[1].get("events", [])
        + peer.ask("GET", f"/v1/backfill{fed}?v={q(sent[-1])}&limit=100")[1].get("pdus", [])
        + [
            pdu
            for each in sent
            for pdu in peer.ask("GET", f"/v1/event/{q(each)}")[1].get("pdus", [])
        ]
    ):
        room.take(pdu)
    got = sum(each in room.events for each in sent)
    print(
        f"expected: all 30 acknowledged messages reach the peer\n"
        f"got:      {got}, of which {len(had & set(sent))} were sent to it"
    )
    bug_unless(got == 30)
