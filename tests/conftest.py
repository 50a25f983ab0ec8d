import gc

import pytest

from cairn.node.features import load_features
from sim.servers.authority import Authority
from tests.rigs.servers import World

pytest_plugins = [
    "tests.rigs.known_bugs",
    "tests.rigs.cairn",
    "tests.rigs.synapse",
    "tests.runner.failures",
    "tests.runner.plugin",
    "tests.runner.skips",
]

load_features()


@pytest.fixture(scope="session")
def authority(tmp_path_factory):
    """The certificate authority that every server in the tests trusts."""
    return Authority(tmp_path_factory.mktemp("authority"))


@pytest.fixture
def world(tmp_path_factory, authority):
    """Starts servers and listeners that end with the test."""
    world = World(tmp_path_factory.mktemp("bug"), authority)
    with world.cleanups:
        yield world


@pytest.hookimpl(wrapper=True, tryfirst=True)
def pytest_runtest_makereport():
    """Early 3.11's `ast.parse` is not re-entrant. pytest calls it for each failure, expected or
    not, and so does a collected future that logs its exception. That would abort the whole run."""
    was_enabled = gc.isenabled()
    gc.disable()
    try:
        return (yield)
    finally:
        if was_enabled:
            gc.enable()
