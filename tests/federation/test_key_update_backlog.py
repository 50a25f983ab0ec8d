"""A member renames a device faster than a server takes transactions, and delays nobody for long."""

import threading
import time

from tests.rigs.basics import need, q, until
from tests.rigs.members import Member


def test_messages_and_receipts_wait_a_few_round_trips_for_many_updates(world):
    def take_a_second_each(request):
        if request.is_send:
            all_is_queued.wait()
            time.sleep(1)

    home, far = world.cairn({"devices.share_names": "true"}), world.gated(world.cairn())
    world.start()
    ada, busy, fay = Member(home, "ada"), Member(home, "busy").upload_keys(), Member(far, "fay")
    fay.join(room := ada.room(), home)
    busy.join(room)
    first = ada.say(room)
    need(until(lambda: fay.sees(room, first)), "the first message")
    all_is_queued, far.gate.rule, began = threading.Event(), take_a_second_each, time.time()
    world.cleanups.callback(all_is_queued.set)
    for number in range(60):
        busy.ok("PUT", f"/devices/{q(busy.device)}", {"display_name": f"name {number}"})
    ada.ok("POST", f"/rooms/{q(room)}/receipt/m.read/{q(busy.say(room))}", {})
    said = ada.say(room)
    all_is_queued.set()
    assert until(lambda: fay.sees(room, said))
    for text in b"m.receipt", b"name 59":
        assert until(lambda text=text: any(text in each.body for each in far.gate.sends(began)))
    assert len(far.gate.sends(began)) <= 10
