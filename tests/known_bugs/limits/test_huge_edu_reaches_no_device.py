"""A to-device message is acknowledged and reaches no device, if it is larger than its sender's
share or has over 500,000 fields. In a transaction of over 12.5 MiB it is refused. The control
sends a small one.
"""

import pytest

from sim.clients import Client
from sim.target import Target
from tests.federation.hosted import peers_of
from tests.federation.scenes import Scene, to_device_edu
from tests.rigs.known_bugs import CONTROL, known_bug, verdict


@known_bug("huge-edu")
@pytest.mark.parametrize("past", ["the share", "the fields", "the transaction"])
async def test_huge_edu_reaches_no_device(world, past):
    home = world.cairn(shards=2, budget="200MB").start()
    ada = await Client(Target.of(home)).register("ada")
    size = 500_000 if past == "the share" and not CONTROL else 9
    devices = {ada.device_id: {"key": "x" * size}}
    if past == "the fields" and not CONTROL:
        devices["OTHER"] = {f"{number:x}": 0 for number in range(500_000)}
    if past == "the transaction" and not CONTROL:
        devices["OTHER"] = {"key": "x" * (13 << 20)}
    with peers_of(home) as peers:
        scene = await Scene.set(ada, peers)
        scene.link.patience_seconds = 0
        edu = to_device_edu(scene.bob, 1, {ada.user_id: devices})
        body = {"origin": scene.peer.name, "origin_server_ts": 0, "pdus": [], "edus": [edu]}
        try:
            status = (await scene.link.request("PUT", "/v1/send/1", body)).status
        except ConnectionError:  # It was refused by its length, while it was still being sent.
            status = 413
    got = status, len((await ada.sync(0)).get("to_device", {}).get("events", []))
    verdict((200, 1), got, got == (200, 1))
