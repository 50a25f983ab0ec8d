"""A device update lands after its successor has delivered the device's sign-out, and Synapse does
not list the device again.

No signal can be aimed between a sender's check and its write. So Synapse's proxy holds the
transaction, as a pause there would, while the sender is replaced.
"""

import threading
import time

from tests.rigs.basics import need, q, until
from tests.rigs.members import Member


def test_a_late_update_revives_no_device(world):
    home, away = world.cairn(), world.gated(world.synapse())
    world.start()
    alice, bob = Member(home, "alice").upload_keys(), Member(away, "bob")
    bob.join(room := alice.room(), home)
    bob.ok("GET", f"/rooms/{q(room)}/members")  # Returns once Synapse has the whole state.

    def lists(*members):
        return bob.devices_of(alice.id) == sorted(member.device for member in members)

    need(until(lambda: lists(alice)), "the first device at the peer")
    for _ in range(2):
        # After these, Synapse follows the updates and does not fetch the list.
        count = len(away.gate.sends())
        alice.upload_keys()
        need(until(lambda count=count: len(away.gate.sends()) > count), "an ordinary update")
        time.sleep(1)
    phone, held, released = alice.another_device(), [], threading.Event()
    world.cleanups.callback(released.set)
    name = phone.device.encode()
    need(until(lambda: any(name in each.body for each in away.gate.sends())), "the sign-in")
    time.sleep(7)  # Until the shard knows that they are delivered.

    def hold(request):
        if request.is_send and f"ed25519:{phone.device}".encode() in request.body:
            held.append(request)
            released.wait()

    away.gate.rule = hold
    phone.upload_keys()
    need(until(lambda: held), "the held update")
    home.power_off()
    away.gate.open()
    home.start()
    phone.ok("POST", "/logout", {})
    need(
        until(lambda: any(b'"deleted"' in each.body for each in away.gate.sends()), 60), "sign-out"
    )
    need(until(lambda: lists(alice)), "the sign-out at the peer")
    released.set()
    need(until(lambda: hasattr(held[0], "status")), "the late update's answer")
    until(lambda: not lists(alice), 5)
    assert until(lambda: lists(alice), 10)
