import uuid

import pytest

from sim.remote.federation import Federation
from sim.target import Target
from tests.client.readers import Member


@pytest.fixture
async def enrol():
    """Registers fresh members of a given server."""
    members = []

    async def register(server, name):
        members.append(Member(Target.of(server)))
        return await members[-1].register(f"{name}-{uuid.uuid4().hex[:8]}")

    yield register
    for member in members:
        member.close()


@pytest.fixture
async def ada(cairn, enrol):
    return await enrol(cairn, "ada")


@pytest.fixture
async def bob(cairn, enrol):
    return await enrol(cairn, "bob")


@pytest.fixture
async def eve(cairn, enrol):
    return await enrol(cairn, "eve")


@pytest.fixture
async def peers(cairn, authority):
    with Federation(authority.issue(), Target.of(cairn)) as federation:
        yield federation
