"""A peer sends 200 full transactions with old dates, each taking 0.6 s. In the control, 0.4 s."""

from cairn.move.waits import LATE_S
from tests.move.test_waits import front
from tests.rigs.known_bugs import CONTROL, known_bug, verdict

__all__ = ["front"]


@known_bug("busy-peer-bars-cutover")
def test_it_does_not_count_as_waiting(front):
    for number in range(200):
        front.serve("peer", f"/{number}", 0.4 if CONTROL else 0.6, 86400)
    waited_s = front.waits.longest().seconds
    verdict(f"under {LATE_S} s", waited_s, waited_s < LATE_S)
