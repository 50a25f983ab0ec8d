"""With a node down for long enough that cannot be evicted, every send stops.

One of three nodes stays down while messages come in. The control keeps all three up.
"""

import os
import threading
import time

from tests.rigs.basics import count, q
from tests.rigs.known_bugs import CONTROL, bug_if, known_bug
from tests.rigs.machines import Machines, Visitor

MESSAGES = 7000


@known_bug("long-outage", slow=True)
def test_k40_sends_stop_in_a_long_outage(world):
    cluster = Machines(
        world, "abc", "--budget", "1.2GB", shards=4, settings={"history.min_age": "0s"}
    ).up()
    alice = Visitor(cluster)
    rooms, sent, stops = [alice.room() for _ in range(8)], [], []
    if not CONTROL:
        cluster.kill("c")
        cluster.wait("ready")

    def write(room):
        while len(sent) < MESSAGES and not stops:
            status, reply = alice.patiently(
                "PUT",
                f"/rooms/{q(room)}/send/m.room.message/{next(count)}",
                {"msgtype": "m.text", "body": os.urandom(31_000).hex()},
                seconds=60,
            )
            if status == 200:
                sent.append((room, reply["event_id"]))
            else:
                stops.append((status, reply))

    threads = [threading.Thread(target=write, args=(room,), daemon=True) for room in rooms]
    for thread in threads:
        thread.start()
    deadline = time.monotonic() + 420
    while any(thread.is_alive() for thread in threads):
        assert time.monotonic() < deadline, f"too slow: {len(sent)} messages"
        time.sleep(1)
    status = cluster.status()
    print(
        f"Expected {MESSAGES} messages of 62 kB to be taken. Got {len(sent)}. Refused for 60 s: "
        f"{stops[:1]}"
    )
    print(
        {key: status[key] for key in ("ready", "disk_bytes", "budget_bytes", "warnings")},
        "history cut:",
        (status["history"] or {}).get("complete_since_ms"),
    )
    if stops:
        print(cluster.run("a", "budget", "show")[1])
        if not CONTROL:
            cluster.start("c")
            print(
                "With c back, a send gives",
                alice.patiently(
                    "PUT",
                    f"/rooms/{q(rooms[0])}/send/m.room.message/x",
                    {"msgtype": "m.text", "body": "x"},
                    seconds=90,
                )[0],
            )
    bug_if(stops)
