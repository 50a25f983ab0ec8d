"""What our questions cost a Synapse with its stock `rc_federation`, and how long events take.

python -m tests.federation.measure_questions [PATH-OF-CAIRN]
"""

import random
import sys
import tempfile
import time
from collections import Counter
from contextlib import redirect_stdout
from pathlib import Path
from statistics import median

from sim.servers.authority import Authority
from tests.federation.measure_synapse import stored_at
from tests.federation.test_backlogs_on_synapse import never_seen
from tests.rigs.basics import need, parallel
from tests.rigs.members import Member
from tests.rigs.servers import World

SETTLE_S = 65


def measure(world, program):
    def watch(request):
        asked[request.path.split("/")[4].partition("?")[0]] += 1

    def say(room):
        sent_at = time.time()
        return ada.say(room), sent_at

    def phase(name, work, settle_s):
        asked.clear()
        before, said, stored = away.cpu_seconds(), dict(work()), {}
        ended = time.time()
        while len(stored) < len(said) and time.time() < max([ended, *stored.values()]) + 30:
            time.sleep(1)
            stored = stored_at(away, said)
        time.sleep(settle_s)
        delays = [at - said[name] for name, at in stored.items()]
        figures = {
            "events": len(said),
            "missing": len(said) - len(stored),
            "median s": round(median(delays), 3),
            "longest s": round(max(delays), 2),
            "all stored s": round(max(stored.values()) - min(said.values()), 1),
            "its CPU s": round(away.cpu_seconds() - before, 2),
        }
        print(name, figures | asked, file=sys.__stdout__, flush=True)

    def talk():
        began, weights = time.time(), [1 / rank for rank in range(1, len(rooms) + 1)]
        for n, room in enumerate(random.Random(1).choices(rooms, weights, k=120)):
            time.sleep(max(0, began + n / 3 - time.time()))
            yield say(room)

    def second_messages():
        """Each follows our first and a third server's reply."""
        for room in rooms[:8]:
            say(room)
            tom.say(room)
            need(not never_seen(ada, room, [tom.say(room)]), "the reply")
            yield say(room)
            time.sleep(1)

    def pairs():
        for room in rooms[:8]:
            say(room)
            time.sleep(0.1)
            yield say(room)
            time.sleep(0.5)

    home, third = world.cairn(program=program), world.cairn(program=program)
    away = world.gated(world.synapse(rc_federation={}))
    world.start()
    ada, sam, tom, asked = Member(home, "ada"), Member(away, "sam"), Member(third, "tom"), Counter()
    rooms = [ada.room() for _ in range(8)]
    for room in rooms:
        sam.join(room, home)
        need(not never_seen(sam, room, [ada.say(room)]), "the join")
    time.sleep(5)
    away.gate.rule = watch
    phase("talk", talk, SETTLE_S)
    phase("second message", pairs, 0)
    phase("burst", lambda: parallel(say, rooms[:1] * 200, 4), 5)
    for room in rooms:
        tom.join(room, home)
    time.sleep(3)
    phase("second message after a reply", second_messages, 0)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as folder:
        (root := Path(folder) / "world").mkdir()
        world = World(root, Authority(Path(folder)))
        with redirect_stdout(sys.stderr), world.cleanups:
            measure(world, Path(sys.argv[1]) if sys.argv[1:] else None)
