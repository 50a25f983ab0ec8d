import pytest

import cairn.rooms.indexers  # noqa: F401
from sim.servers.authority import Authority

pytest_plugins = ["tests.known_bugs.rigs.marks", "tests.rigs.cairn", "tests.rigs.synapse"]


@pytest.fixture(scope="session")
def authority(tmp_path_factory):
    """The certificate authority that every server in the tests trusts."""
    return Authority(tmp_path_factory.mktemp("authority"))
