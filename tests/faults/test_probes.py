"""What counts as a leak to a banned user."""

import pytest

from sim.promises.probes import reveals
from sim.promises.record import COMPACTED


@pytest.mark.parametrize(
    ("section", "timeline", "is_leak"),
    [
        ("leave", {COMPACTED: {"checkpoint": {"extremities": ["$secret"]}}}, False),
        ("leave", {COMPACTED: {"event_id": "$secret"}}, True),
        ("leave", {"events": [{"event_id": "$secret"}]}, True),
        ("leave", {"events": [{"content": {"body": "its text"}}]}, True),
        ("join", {}, True),
    ],
)
def test_only_a_checkpoint_may_name_a_later_event(section, timeline, is_leak):
    sync = {"rooms": {section: {"!room": {"timeline": timeline}}}}
    assert reveals(sync, "!room", ["$secret", "its text"]) == is_leak
