"""One room's long queue goes to Synapse as fast as that stores it. A message in another room waits
for all of it. In the control the queue is too short to be paced.
"""

from tests.known_bugs.rigs.basics import need, until
from tests.known_bugs.rigs.marks import CONTROL, known_bug, verdict
from tests.known_bugs.rigs.members import Member

PATIENCE_S = 10


@known_bug("paced-backlog", slow=True, strict=False)
def test_paced_backlog_holds_other_rooms(world):
    home, away = world.cairn({"federation.patience": "10m"}), world.gated(world.synapse())
    world.start()
    ada, sam = Member(home, "ada"), Member(away, "sam")
    sam.join(busy := ada.room(), home)
    sam.join(quiet := ada.room(), home)
    first = ada.say(quiet)
    need(until(lambda: sam.sees(quiet, first)), "the first message")
    away.gate.rule = lambda request: 503 if request.is_send else None
    said = [ada.say(busy) for _ in range(40 if CONTROL else 1000)]
    away.gate.open()
    need(until(lambda: sam.sees(busy, said[0])), "its return")
    hello = ada.say(quiet)
    has_arrived = bool(until(lambda: sam.sees(quiet, hello), PATIENCE_S))
    verdict("the message", "it" if has_arrived else "nothing", has_arrived)
