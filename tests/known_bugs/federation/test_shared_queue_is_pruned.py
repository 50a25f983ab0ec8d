"""Three servers replay one room to a returning Synapse at once. Their pages overrun its queue, and
it keeps the last event of each, so none notices. In the control only one has anything to replay.
"""

import time

from tests.known_bugs.rigs.basics import need, until
from tests.known_bugs.rigs.marks import CONTROL, known_bug, verdict
from tests.known_bugs.rigs.members import Member


@known_bug("cut-before-delivery", slow=True, strict=False)
def test_three_replays_overrun_one_queue(world):
    homes = [world.cairn({"federation.patience": "1s"}) for _ in range(3)]
    away = world.gated(world.synapse())
    world.start()
    people, sam = [Member(home, "ada") for home in homes], Member(away, "sam")
    room = sam.room()
    for each in people:
        each.join(room, away)
        time.sleep(2)
    firsts = [each.say(room) for each in people]
    need(until(lambda: all(sam.sees(room, first) for first in firsts)), "the first messages")
    away.gate.rule, said = lambda request: 503 if request.is_send else None, []
    for who in people[: 1 if CONTROL else 3] * 4:
        said += [who.say(room) for _ in range(30)]
        need(until(lambda: all(each.sees(room, said[-1]) for each in people)), "among the others")
    time.sleep(10)  # Until it is written off.
    away.gate.open()
    sam.say(room)
    need(until(lambda: sam.sees(room, said[-1]), 180), "the last message")
    time.sleep(20)
    held = sum(bool(sam.sees(room, each)) for each in said)
    verdict(len(said), held, held == len(said))
