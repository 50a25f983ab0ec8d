"""A returning Synapse that shows none of three pages of a replay is sent the rest without a wait,
and drops most of the messages from its queue.

In the control its proxy lets `/event` through.
"""

from tests.federation.test_replay_to_a_real_peer import has_written_off
from tests.known_bugs.rigs.basics import need, until
from tests.known_bugs.rigs.marks import CONTROL, known_bug, verdict
from tests.known_bugs.rigs.members import Member


@known_bug("cut-before-delivery", strict=False, slow=True)
def test_synapse_that_shows_nothing_is_overrun(world):
    home, away = world.cairn({"federation.patience": "3s"}), world.gated(world.synapse())
    world.start()
    alice, sam = Member(home, "alice"), Member(away, "sam")
    sam.join(room := alice.room(), home)
    first = alice.say(room, "before")
    need(until(lambda: sam.sees(room, first), 60), "federation")
    away.gate.rule = lambda request: 502
    sent = [alice.say(room, f"message {number}") for number in range(500)]
    need(until(lambda: has_written_off(home), 60), "the write-off")
    away.gate.rule = lambda request: 502 if "/v1/event/" in request.path and not CONTROL else None
    sam.say(room, "back")
    need(until(lambda: sam.sees(room, sent[-1]), 180), "the catch-up")
    held = sum(sam.sees(room, each) for each in sent)
    verdict(len(sent), held, held == len(sent))
