"""Another Cairn's user is online, and shows so once we have left and rejoined her room."""

from tests.rigs.basics import need, q, until
from tests.rigs.members import Member


def test_presence_is_shown_after_a_rejoin(world):
    home, far = world.cairn(), world.cairn()
    world.start()
    ada, fay = Member(home, "ada"), Member(far, "fay")
    ada.join(room := fay.room(), far)
    path = f"/presence/{q(fay.id)}/status"

    def is_shown():
        fay.sync()
        return ada.answered("GET", path)[1].get("status_msg") == "hi"

    fay.ok("PUT", path, {"presence": "online", "status_msg": "hi"})
    need(until(is_shown, 30), "her presence")
    ada.do(room, "leave")
    need(until(lambda: fay.membership(room, ada.id) == "leave", 30), "the leave")
    ada.join(room, far)
    assert until(is_shown, 10)
