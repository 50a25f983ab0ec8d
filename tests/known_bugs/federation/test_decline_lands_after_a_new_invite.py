"""A decline times out at a proxy. The member is invited anew and joins, and then the decline lands.
Version 1 resolves that without dates, and may put her out there. In the control it is version 11.
"""

from tests.known_bugs.federation.test_decline_lands_after_ten_minutes import (
    memberships_after_a_late_decline,
)
from tests.known_bugs.rigs.basics import need, q, until
from tests.known_bugs.rigs.marks import CONTROL, known_bug, verdict


def invite_anew(ada, fay, room):
    fay.ok("POST", f"/rooms/{q(room)}/invite", {"user_id": ada.id, "reason": "Please"})
    need(until(lambda: room in ada.invites()), "the new invite")


@known_bug("crossed-handshakes", strict=False)
def test_decline_lands_after_a_new_invite(world):
    here, there = memberships_after_a_late_decline(world, invite_anew, "11" if CONTROL else "1")
    verdict("the same on both", (here, there), here == there)
