"""How soon a Synapse with its stock `rc_federation` stores our events.

python -m tests.federation.measure_synapse CASE SEED [PATH-OF-CAIRN]
"""

import random
import sqlite3
import sys
import tempfile
import time
from contextlib import closing, redirect_stdout
from pathlib import Path
from statistics import median

from sim.servers.authority import Authority
from tests.federation.test_backlogs_on_synapse import never_seen
from tests.rigs.basics import need
from tests.rigs.members import Member
from tests.rigs.servers import World

LIVE = {"quiet": (12, 5, 12), "busy": (20, 45, 30), "third": (1, 8, 20)}
"""Rooms, messages a second, and seconds. In `third`, another server's message follows each."""
QUEUED = {"chain": (1, 300), "turns": (1, 60), "rooms": (20, 1500)}
"""Rooms and messages. In `turns`, a message of Synapse's follows each."""


def stored_at(server, event_ids):
    """In the order of storing."""
    [path] = server.directory.rglob("*.db")
    query = "SELECT event_id, received_ts FROM events WHERE NOT outlier ORDER BY stream_ordering"
    with closing(sqlite3.connect(f"file:{path}?mode=ro", uri=True, timeout=60)) as database:
        return {name: ms / 1000 for name, ms in database.execute(query) if name in event_ids}


def measure(world, case, chance, program):
    def watch(request):
        asked.append(not request.is_send and request.origin == home.server_name)
        return 503 if is_shut and request.is_send else None

    home = world.cairn({"federation.patience": "10m"}, program=program)
    away = world.gated(world.synapse(rc_federation={}))
    third = world.synapse() if case == "third" else None
    world.start()
    ada, sam = Member(home, "ada"), Member(away, "sam")
    rooms = [ada.room() for _ in range((LIVE | QUEUED)[case][0])]
    for room in rooms:
        sam.join(room, home)
        need(not never_seen(sam, room, [ada.say(room)]), "the join")
    if third:
        (tom := Member(third, "tom")).join(rooms[0], home)
    time.sleep(3)
    asked, said, is_shut, away.gate.rule = [], {}, case in QUEUED, watch
    _, rate, seconds = LIVE.get(case, (0, 0, 0))
    weights, began = [1 / rank for rank in range(1, len(rooms) + 1)], time.time()
    for n, room in enumerate(chance.choices(rooms, weights, k=rate * seconds or QUEUED[case][1])):
        time.sleep(max(0, began + n / rate - time.time()) if rate else 0)
        sent_at = time.time()
        said[ada.say(room)] = room, sent_at
        if third:
            tom.say(room)
        elif case == "turns":
            need(not never_seen(ada, room, [sam.say(room)]), "its message")
    is_shut, stored, opened = False, {}, time.time()
    while len(stored) < len(said) and time.time() < max([opened, *stored.values()]) + 40:
        time.sleep(1)
        stored = stored_at(away, said)
    delays = [at - said[name][1] for name, at in stored.items()]
    by_room = [sorted(each, key=lambda name: said[name][0]) for each in (stored, said)]
    return {
        "missing": len(said) - len(stored),
        "in order": by_room[0] == [name for name in by_room[1] if name in stored],
        "events/s": round(len(stored) / (max(stored.values()) - min(stored.values())), 1),
        "questions": sum(asked),
    } | ({"median s": round(median(delays), 3), "longest s": round(max(delays), 2)} if rate else {})


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as folder:
        (root := Path(folder) / "world").mkdir()
        world = World(root, Authority(Path(folder)))
        with redirect_stdout(sys.stderr), world.cleanups:
            program = Path(sys.argv[3]) if sys.argv[3:] else None
            result = measure(world, sys.argv[1], random.Random(sys.argv[2]), program)
    print(result)
