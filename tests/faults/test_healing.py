"""A trial passes over the unverified bans that its load made, and over nothing else."""

import pytest

from cairn.federation.verify.shard.unverified_report import Unverified, UnverifiedRoom
from cairn.monitoring.flaws import Flaws
from cairn.rooms.repair.operations import DamagedRooms
from sim.promises.healing import has_healed

UNPROVEN = {"!a:host", "!b:host"}


def status(room="!a:host", events=1, restricted=(), count=1, damaged=(), **others):
    rooms = [UnverifiedRoom(room, events, ["127.0.0.1:1"], [*restricted])][:count]
    flaws = Flaws(Unverified(count, rooms), DamagedRooms(len(damaged), [*damaged]))
    usual = {"healthy": False, "ready": True, "can_lose": 1, "problems": []}
    return usual | {"nodes": [{"up": True}], "warnings": flaws.describe()} | others


@pytest.mark.parametrize("found", [status(), status(count=2), status(count=0, healthy=True)])
def test_the_loads_own_unproven_bans_are_no_ill_health(found):
    assert has_healed(found, UNPROVEN)


@pytest.mark.parametrize(
    "difference",
    [
        {"room": "!other:host"},
        {"events": 2},
        {"restricted": ["bans"]},
        {"count": 3},
        {"count": 2, "unverified_room_ids": ["!a:host", "!unlisted:host"]},
        {"count": 0},
        {"damaged": ["!a:host"]},
        {"ready": False},
        {"nodes": [{"up": True}, {"up": False}]},
        {"can_lose": 0, "problems": ["Shards 1 have blobs that cannot be read"]},
    ],
    ids=str,
)
def test_anything_else_is(difference):
    assert not has_healed(status(**difference), UNPROVEN)
