"""Sends go on past the room for outages while two of five nodes stay down, and nothing is cut."""

import os
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.rigs.basics import count, q
from tests.rigs.machines import Machines, Visitor

MESSAGES, ROOMS = 7000, 8


def test_sends_go_on_in_a_long_outage(world, pytestconfig):
    if not pytestconfig.getoption("--all-known-bugs"):
        pytest.skip("takes minutes")
    settings = {"history.min_age": "0s"}
    cluster = Machines(world, "abcde", "--budget", "2GB", shards=4, settings=settings).up()
    alice = Visitor(cluster)
    rooms = [alice.room() for _ in range(ROOMS)]
    cluster.kill("d", "e")
    cluster.wait("ready")

    def write(room):
        for _ in range(MESSAGES // ROOMS):
            path = f"/rooms/{q(room)}/send/m.room.message/{next(count)}"
            content = {"msgtype": "m.text", "body": os.urandom(31_000).hex()}
            status, reply = alice.patiently("PUT", path, content, seconds=60)
            assert status == 200, reply

    with ThreadPoolExecutor(ROOMS) as writers:
        list(writers.map(write, rooms))
    assert not (cluster.status()["history"] or {}).get("complete_since_ms")
