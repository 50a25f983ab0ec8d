import secrets

import pytest

from sim.clients import Client
from sim.remote.federation import Federation
from sim.target import Target


@pytest.fixture
async def peers(cairn, authority):
    """Scripted servers around the session's Cairn. Whatever it gets wrong fails the test."""
    with Federation(authority.issue(), Target.of(cairn)) as federation:
        yield federation
        assert not federation.commons.faults


@pytest.fixture
async def new_user():
    clients = []

    async def register(server):
        clients.append(await Client(Target.of(server)).register(f"u{secrets.token_hex(5)}"))
        return clients[-1]

    yield register
    for client in clients:
        client.close()
