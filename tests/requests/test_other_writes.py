"""The writes that need a peer, a provider or mail meet a handover. No route is left out."""

import asyncio
import copy
import itertools

from cairn.api.http import ROUTES
from tests.endpoints.measure import CASES, SETTINGS
from tests.endpoints.world import World
from tests.requests.held_front import ROUTER, HeldFront, server_for_held_fronts
from tests.requests.scene import parse
from tests.requests.writes import WRITES
from tests.signon.steps import counterparts

ONLY_READ = [
    "/_cairn/admin/v1/fragments/verify",
    "/_cairn/admin/v1/rooms/ROOM/verify",
    "/_matrix/client/unstable/org.matrix.simplified_msc3575/sync",
    "/_matrix/client/v3/keys/query",
    "/_matrix/client/v3/publicRooms",
    "/_matrix/client/v3/user_directory/search",
    "/_matrix/federation/v1/get_missing_events/ROOM",
    "/_matrix/federation/v1/publicRooms",
    "/_matrix/federation/v1/user/keys/query",
    "/_matrix/key/v2/query",
]
UNTRIED = "PUT", "/_matrix/federation/v1/invite/ROOM/EVENT"
"""Scripted servers cannot write the events of room versions 1 and 2, which it is for."""


def handler_of(method, path):
    return ROUTER.find(method, path.partition("?")[0])[0].endpoint.__wrapped__


ELSEWHERE = {handler_of(*parse(write.request)[1:3]) for write in WRITES}
ELSEWHERE |= {handler_of("POST", path) for path in ONLY_READ}
OTHERS = [c for c in CASES if c.method != "GET" and handler_of(c.method, c.path) not in ELSEWHERE]


def test_every_writing_route_is_in_a_table():
    known = {*ELSEWHERE, handler_of(*UNTRIED), *(handler_of(c.method, c.path) for c in OTHERS)}
    writing = [route for route in ROUTES if route[0] not in ("GET", "HEAD")]
    assert [(m, path) for m, path, handler in writing if handler.__wrapped__ not in known] == []


async def test_each_succeeds_with_a_handover_before_any_call(tmp_path, authority):
    async def before_call(number):
        if number == call:
            await front.hand_over_every_shard()

    with (
        counterparts() as (settings, mailbox),
        server_for_held_fronts(tmp_path, authority, SETTINGS | settings) as server,
    ):
        async with HeldFront(server) as front:
            (door := copy.copy(server)).port, door.federation_port = (
                front.port,
                front.federation_port,
            )
            world = await World(door, 0.02, mailbox).build()
            for case in OTHERS:
                for call in itertools.count():
                    request = await case.ready(world)
                    watch = front.watch_next_write(before_call)
                    response = await request
                    assert response.status == case.status, (case.label, call, response.body)
                    assert b'"error"' not in response.body, (case.label, call, response.body)
                    await asyncio.wait_for(watch.has_ended.wait(), 60)
                    if call >= len(watch.calls) - 1:
                        break
            world.close()
