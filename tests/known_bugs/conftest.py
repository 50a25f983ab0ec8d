import pytest

from tests.known_bugs.rigs.servers import World


@pytest.fixture
def world(tmp_path_factory, authority):
    world = World(tmp_path_factory.mktemp("bug"), authority)
    with world.cleanups:
        yield world
