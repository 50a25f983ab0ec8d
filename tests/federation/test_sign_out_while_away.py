"""A member signs out of both her devices while Synapse is written off. It gets only the last
update and fetches an empty list, and its clients are told all the same.
"""

import time

from tests.rigs.basics import need, q, until
from tests.rigs.members import Member

ENCRYPTED = {"type": "m.room.encryption", "content": {"algorithm": "m.megolm.v1.aes-sha2"}}


def test_the_last_sign_out_is_announced(world):
    home, away = world.cairn({"federation.patience": "1s"}), world.gated(world.synapse())
    world.start()
    ada, fay = Member(home, "ada").upload_keys(), Member(away, "fay").upload_keys()
    fay.join(room := ada.room(initial_state=[ENCRYPTED]), home)
    fay.ok("GET", f"/rooms/{q(room)}/members")  # Returns once Synapse has the whole state.
    ada.another_device().upload_keys()
    need(until(lambda: len(fay.devices_of(ada.id)) == 2), "her devices at the peer")
    said = ada.say(room)
    need(until(lambda: fay.sees(room, said)), "her message")
    time.sleep(6)  # Until Synapse has announced those devices.
    fay.sync()
    fay.sync()
    away.gate.rule = lambda request: 503 if request.is_send else None
    ada.ok("POST", "/logout/all", {})
    time.sleep(10)  # Until it is written off.
    away.gate.open()
    fay.say(room)
    need(until(lambda: not fay.devices_of(ada.id), 120), "the sign-out at the peer")
    assert until(lambda: ada.id in fay.sync().get("device_lists", {}).get("changed", []), 120)
    assert not fay.devices_of(ada.id)
