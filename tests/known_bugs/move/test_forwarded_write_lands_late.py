"""After a cutover, a write is still in the slow link to the new cluster when its client hangs up,
repeats it there and makes a newer one. In the control the link is quick.
"""

import time

from tests.known_bugs.rigs.basics import q
from tests.known_bugs.rigs.faults import invitation_by_relay
from tests.known_bugs.rigs.marks import CONTROL, known_bug, verdict
from tests.known_bugs.rigs.members import Member


@known_bug("forwarded-write-lands-late", strict=False, slow=True)
def test_forwarded_write_lands_late(world):
    new = world.up("new", "--budget", "1GB", standby=True)
    old = world.up("old", "--budget", "1GB", "--shards", 2)
    alice = Member(old)
    new.wait_up()
    invitation, link = invitation_by_relay(world, new)
    old.must("move", "start", "--to", invitation)
    old.must("move", "cutover")
    path = f"/user/{q(alice.id)}/account_data/notes"
    alice.ok("PUT", path, {"v": "first"})
    link.delay_s = 0 if CONTROL else 1.2
    alice.once("PUT", path, {"v": "old"}, timeout=0.3)
    alice.ok("PUT", path, {"v": "old"}, at=new)
    alice.ok("PUT", path, {"v": "new"}, at=new)
    time.sleep(4)
    verdict("new", got := alice.ok("GET", path, at=new)["v"], got == "new")
