"""If the clusters are cut apart in both directions just after the old one commits the handover,
neither takes a send, for longer than the 60 s that are promised.
"""

import time
from contextlib import suppress

from tests.known_bugs.rigs.basics import parallel, q, until
from tests.known_bugs.rigs.faults import invitation_by_relay
from tests.known_bugs.rigs.marks import CONTROL, bug_if, known_bug
from tests.known_bugs.rigs.members import Member
from tests.known_bugs.rigs.web import call


@known_bug("cut-handover", strict=False, slow=True)
def test_cut_after_handover_stops_service(world):
    new = world.up("new", "--budget", "1GB", standby=True)
    old = world.up("old", "--budget", "1GB", "--shards", 2)
    alice = Member(old)
    room = alice.room()
    new.wait_up()
    invitation, link = invitation_by_relay(world, new)
    old.must("move", "start", "--to", invitation)
    # So that the cut falls between the old cluster's commit and the new one's hearing of it.
    link.delay_s = 0.3
    cutting = old.begin("move", "cutover")
    assert until(lambda: (old.data / "secrets/moved.json").exists(), 60, 0.002), "no handover"
    link.is_cut, began = not CONTROL, time.monotonic()
    if not CONTROL:
        old.power_off()  # To the standby, which would ask it, that is the other direction cut.

    def first_success(port):
        while time.monotonic() < began + 75:
            with suppress(OSError):
                path, body = (
                    f"/_matrix/client/v3/rooms/{q(room)}/send/m.room.message/{port}",
                    {"msgtype": "m.text", "body": "hi"},
                )
                if call(port, "PUT", path, body, alice.token, timeout=5)[0] == 200:
                    return round(time.monotonic() - began, 1)
            time.sleep(0.2)
        return None

    waits = parallel(first_success, (old.port, new.port))
    print(
        "cutover:",
        cutting.poll(),
        " ".join(cutting.stdout.read().split())[-260:] if cutting.poll() is not None else "",
    )
    print(
        f"expected: a send is taken within 60 s; got, in 75 s, by the old and the new cluster: "
        f"{waits}"
    )
    bug_if(all(wait is None or wait > 60 for wait in waits))
