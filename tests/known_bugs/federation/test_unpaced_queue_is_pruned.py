"""Once waiting for a Synapse has been in vain, a long queue goes back to back, and it drops most.

In the control its proxy lets `/event` through.
"""

from tests.known_bugs.rigs.basics import need, until
from tests.known_bugs.rigs.marks import CONTROL, known_bug, verdict
from tests.known_bugs.rigs.members import Member


@known_bug("cut-before-delivery", slow=True, strict=False)
def test_unpaced_queue_is_pruned(world):
    home, away = world.cairn({"federation.patience": "10m"}), world.gated(world.synapse())
    world.start()
    ada, sam = Member(home, "ada"), Member(away, "sam")
    sam.join(room := ada.room(), home)
    first = ada.say(room)
    need(until(lambda: sam.sees(room, first)), "the first message")
    away.gate.rule = lambda request: 503 if request.is_send else None
    said = [ada.say(room) for _ in range(400)]
    away.gate.rule = lambda request: 502 if "/v1/event/" in request.path and not CONTROL else None
    need(until(lambda: sam.sees(room, said[-1]), 180), "the last message")
    held = sum(bool(sam.sees(room, each)) for each in said)
    verdict(len(said), held, held == len(said))
