"""The checker pages as the specification says, and still gives up."""

from types import SimpleNamespace

import pytest

from sim.promises.readers import page_back

STALLED = {"chunk": [], "end": "edge", "coop.kettleworth.gaps": [{"reason": "missing"}]}
CROSSED = {"chunk": [{"event_id": "$notice-1"}, {"event_id": "$before"}]}


@pytest.mark.parametrize(("patience", "expected"), [(60, ["$before"]), (0, [])])
async def test_an_empty_page_at_a_gap_is_asked_for_again(patience, expected):
    pages = [STALLED, CROSSED]

    async def ask(*_):
        return SimpleNamespace(json=pages.pop(0))

    world = SimpleNamespace(ask=ask, doors=SimpleNamespace(patience_seconds=patience))
    found = await page_back(world, None, "!room", start="edge")
    assert [event_id for event_id, _ in found["events"]] == expected
    assert found["has_notice"] == bool(expected)
