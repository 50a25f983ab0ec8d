import secrets

import pytest

from sim.clients import Client
from sim.remote.federation import Federation
from sim.target import Target
from tests.federation.scenes import Scene
from tests.rigs.cairn import running_cairn


@pytest.fixture(scope="session")
def older(tmp_path_factory, authority):
    """A second server, whose room IDs still name it, and which publishes all that it can."""
    settings = {
        "rooms.default_version": "11",
        "directory.public": "true",
        "media.previews": "true",
        "client.base_url": "https://chat.test",
        "federation.delegate_to": "chat.test:443",
    }
    settings["processes.fronts"] = "1"
    with running_cairn(tmp_path_factory.mktemp("older"), authority, settings=settings) as server:
        yield server


@pytest.fixture
async def scene(cairn, authority):
    with Federation(authority.issue(), Target.of(cairn)) as peers:
        alice = await Client(Target.of(cairn)).register(f"u{secrets.token_hex(5)}")
        yield await Scene.set(alice, peers)
        alice.close()
        assert not peers.commons.faults
