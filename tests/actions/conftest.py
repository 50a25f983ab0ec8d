import secrets

import pytest

from sim.clients import Client
from sim.target import Target


@pytest.fixture
async def users(cairn):
    target = Target.of(cairn)
    return [await Client(target).register(f"u{secrets.token_hex(6)}") for _ in range(3)]


@pytest.fixture
def ask(cairn):
    """Makes a request at a whole path, with an access token."""

    async def ask(token, path, method="GET", body=b""):
        return await Target.of(cairn).connect(0).request(method, path, body, f"Bearer {token}")

    return ask
