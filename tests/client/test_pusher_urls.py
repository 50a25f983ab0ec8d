"""A pusher is taken only with a URL to which a request can be sent."""

import pytest

from tests.known_bugs.steps import set_pusher
from tests.moderation.moderating import newcomer


@pytest.mark.parametrize("port", ["80x", "0", "65536", "-1"])
def test_a_malformed_port_is_refused(cairn, port):
    assert set_pusher(newcomer(cairn), f"127.0.0.1:{port}") == 400
