"""The manual's loops over the nodes wait for nothing that another server decides."""

import re
from pathlib import Path

import pytest


@pytest.mark.parametrize("page", ["upgrading.md", "draining.md"])
def test_a_rolling_restart_does_not_wait_for_rooms_to_be_verified(page):
    text = (Path(__file__).parents[2] / "docs" / page).read_text()
    (condition,) = re.findall(r"until cairn status --json \| jq -e (.*); do", text)
    assert set(re.findall(r"\.(\w+)", condition)) == {"ready", "nodes", "up"}
