"""A front has no route out, and sends to two servers. In the control, to three."""

from cairn.federation.send.front import blame
from tests.federation.test_own_outages import skip
from tests.rigs.known_bugs import CONTROL, bug_unless, known_bug

__all__ = ["skip"]


@known_bug("node-without-uplink-keeps-duties")
def test_it_stands_aside(skip):
    faults = blame.OwnFaults()
    for number in range(3 if CONTROL else 2):
        faults.note_asked(server := f"s{number}.test")
        faults.note_unreached(server)
    skip(2 * blame.SILENCE_S, is_running=True)
    bug_unless(faults.is_shut_in())
