"""Keeps the endpoint benchmark whole. Its timings are not judged here."""

import asyncio

import pytest

from cairn.api.http import ROUTES
from cairn.api.router import Router
from tests.endpoints.measure import CASES, SETTINGS
from tests.endpoints.world import World
from tests.signon.steps import counterparts

# Scripted servers cannot write the events of room versions 1 and 2, which it is for.
UNTIMED = ["PUT /_matrix/federation/v1/invite/{room_id}/{event_id}"]


def test_every_client_and_federation_handler_has_a_case():
    router = Router(ROUTES)
    timed = {router.find(c.method, c.path.partition("?")[0])[0].endpoint.__wrapped__ for c in CASES}
    public = [route for route in ROUTES if route[1].startswith(("/_matrix/", "/.well-known/"))]
    assert sorted(f"{m} {path}" for m, path, h in public if h.__wrapped__ not in timed) == sorted(
        UNTIMED
    )


@pytest.fixture
def sign_on():
    with counterparts() as running:
        yield running


async def test_every_case_succeeds(start_cairn, sign_on):
    settings, mailbox = sign_on
    server = await asyncio.to_thread(start_cairn, shards=4, settings=SETTINGS | settings)
    world = await World(server, 0.02, mailbox).build()
    refused = {}
    for case in CASES:
        response = await (await case.ready(world))
        if (
            response.status != case.status
            or b'"errcode"' in response.body
            or b'"error"' in response.body
        ):
            refused[case.label] = response.body[:200]
        elif case.check:
            case.check(world, response.json())
    world.close()
    assert not refused, "\n".join(f"{label}: {body}" for label, body in refused.items())
