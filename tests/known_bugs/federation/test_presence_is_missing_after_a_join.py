"""Another Cairn's user is online, and shows as offline once we have left and rejoined her room.
In the control we stay.
"""

from tests.known_bugs.rigs.basics import need, q, until
from tests.known_bugs.rigs.marks import CONTROL, bug_unless, known_bug
from tests.known_bugs.rigs.members import Member


# A race: our server may hear of the rejoin before it has forgotten her.
@known_bug("presence-after-join", strict=False)
def test_presence_is_missing_after_a_join(world):
    home, far = world.cairn(), world.cairn()
    world.start()
    ada, fay = Member(home, "ada"), Member(far, "fay")
    ada.join(room := fay.room(), far)
    path = f"/presence/{q(fay.id)}/status"

    def is_shown():
        fay.sync()
        return ada.ok("GET", path).get("status_msg") == "hi"

    fay.ok("PUT", path, {"presence": "online", "status_msg": "hi"})
    need(until(is_shown, 30), "her presence")
    if not CONTROL:
        ada.do(room, "leave")
        need(until(lambda: fay.membership(room, ada.id) == "leave", 30), "the leave")
        ada.join(room, far)
    bug_unless(until(is_shown, 10))
