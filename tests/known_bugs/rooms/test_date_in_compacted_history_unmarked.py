"""After one late event, /timestamp_to_event answers for compacted history with a wrong event and
no compacted answer.
"""

import time

from tests.known_bugs.rigs.basics import need, q
from tests.known_bugs.rigs.cuts import COMPACTED
from tests.known_bugs.rigs.graphs import Federation, Graph, Local
from tests.known_bugs.rigs.marks import CONTROL, bug_unless, known_bug


@known_bug("unmarked-date")
def test_date_in_compacted_history_unmarked(world):
    home = world.cairn(shards=2, budget="1GB").start()
    remote, alice = Federation(world, home), Local(home)
    peer, away = remote.peer(), remote.peer()
    room = Graph(peer)
    room.join(away.user("carol"))
    alice.join(room)
    late = room.say(away.user("carol"), "queued on a server that is away", aside=True)
    time.sleep(1.2)
    old = [alice.say(room, f"old {n}") for n in range(10)]
    time.sleep(1.2)
    for n in range(5):
        alice.say(room, f"new {n}")
    time.sleep(2)
    ts = room.events[old[4]]["origin_server_ts"]
    home.run("compact", "--room", room.id, "--keep-newest", "3")
    need(COMPACTED in alice.ask("GET", f"/rooms/{q(room.id)}/event/{q(old[4])}")[1], "the cut")
    if not CONTROL:
        away.send(room, late)  # The trigger.
        alice.awaits(room, late)

    print("expected: every answer for the date of the compacted 'old 4' has", COMPACTED)
    marks = []
    for way in "bf":
        for who, (status, reply) in (
            (
                "client",
                alice.ask(
                    "GET",
                    f"/_matrix/client/v1/rooms/{q(room.id)}/timestamp_to_event?ts={ts}&dir={way}",
                ),
            ),
            ("server", peer.ask("GET", f"/v1/timestamp_to_event/{q(room.id)}?ts={ts}&dir={way}")),
        ):
            body = room.events.get(reply.get("event_id"), {}).get("content", {}).get("body")
            marks.append(COMPACTED in reply)
            print(f"got:      {who}, dir={way}: {status}, event {body!r}, marked: {marks[-1]}")
    bug_unless(all(marks))
