"""What counts as a leak to a banned user, and as a full share for uploads."""

from types import SimpleNamespace

import pytest

from sim.promises.probes import reveals
from sim.promises.record import COMPACTED
from sim.promises.upload_share import UploadShare


@pytest.mark.parametrize(
    ("section", "timeline", "is_leak"),
    [
        ("leave", {COMPACTED: {"checkpoint": {"extremities": ["$secret"]}}}, True),
        ("leave", {COMPACTED: {"checkpoint_ref": {"number": 1}}}, False),
        ("leave", {COMPACTED: {"event_id": "$secret"}}, True),
        ("leave", {"events": [{"event_id": "$secret"}]}, True),
        ("leave", {"events": [{"content": {"body": "its text"}}]}, True),
        ("join", {}, True),
    ],
)
def test_not_even_a_checkpoint_may_name_a_later_event(section, timeline, is_leak):
    sync = {"rooms": {section: {"!room": {"timeline": timeline}}}}
    assert reveals(sync, "!room", ["$secret", "its text"]) == is_leak


@pytest.mark.parametrize(
    ("status", "held", "is_moving", "notes"),
    [
        (200, 900, False, ["uploads_full"]),
        (200, 899, False, []),
        (401, 1000, True, []),
        (401, 1000, False, ["wrong"]),
    ],
)
async def test_only_a_full_share_makes_a_refused_upload_final(status, held, is_moving, notes):
    """Around a move, the operator's token may be that of the other cluster."""

    async def client(token, method, path, allowed):
        assert status in allowed
        classes = {"uploads": {"held_bytes": held, "capacity_bytes": 1000}}
        return SimpleNamespace(status=status, json={"classes": classes})

    noted = []
    doors = SimpleNamespace(client=client, urls=[], lead_to_two_clusters=is_moving)
    world = SimpleNamespace(doors=doors, note=lambda kind, **_: noted.append(kind))
    assert await UploadShare(world, lambda: "token")._has_filled() == (notes == ["uploads_full"])
    assert noted == notes
