"""A to-device message is acknowledged and reaches no device, if it is larger than its sender's
share or has over 500,000 fields. In a transaction of over 12.5 MiB it is refused. The control
sends a small one.
"""

import pytest

from tests.federation.scenes import to_device_edu
from tests.rigs.known_bugs import CONTROL, known_bug, verdict
from tests.rigs.members import Member
from tests.rigs.peers import Guest


@known_bug("huge-edu")
@pytest.mark.parametrize("past", ["the share", "the fields", "the transaction"])
def test_huge_edu_reaches_no_device(world, past):
    home = world.cairn(shards=2, budget="200MB").start()
    ada, peer = Member(home), Guest(world, home)
    peer.handshake(ada.room())
    devices = {ada.device: {"key": "x" * (500_000 if past == "the share" and not CONTROL else 9)}}
    if past == "the fields" and not CONTROL:
        devices["OTHER"] = {f"{number:x}": 0 for number in range(500_000)}
    if past == "the transaction" and not CONTROL:
        devices["OTHER"] = {"key": "x" * (13 << 20)}
    try:
        status, _ = peer.transaction(edus=[to_device_edu(peer.user, 1, {ada.id: devices})])
    except ConnectionError:  # It was refused by its length, while it was still being sent.
        status = 413
    got = status, len(ada.sync().get("to_device", {}).get("events", []))
    verdict((200, 1), got, got == (200, 1))
