"""The writes that need a peer, a provider or mail meet the same trials. No route is left out."""

import pytest

from cairn.api.http import ROUTES
from tests.federation.hosted import peers_of
from tests.requests.held_front import ROUTER, HeldFront, server_for_held_fronts
from tests.requests.outside_scene import OutsideScene
from tests.requests.outside_writes import OUTSIDE_WRITES
from tests.requests.scene import parse
from tests.requests.trials import (
    disturb_each_call,
    each_disturbance,
    each_hang_up,
    hang_up_at_each_call,
    label,
)
from tests.requests.writes import WRITES
from tests.rigs.basics import SETTINGS
from tests.signon.steps import counterparts

ONLY_READ = [
    "/_cairn/admin/v1/fragments/verify",
    "/_cairn/admin/v1/rooms/ROOM/verify",
    "/_matrix/client/unstable/org.matrix.simplified_msc3575/sync",
    "/_matrix/client/v1/appservice/ID/ping",
    "/_matrix/client/v3/keys/query",
    "/_matrix/client/v3/publicRooms",
    "/_matrix/client/v3/user_directory/search",
    "/_matrix/federation/v1/get_missing_events/ROOM",
    "/_matrix/federation/v1/publicRooms",
    "/_matrix/federation/v1/user/keys/query",
    "/_matrix/key/v2/query",
]


def handler_of(method, path):
    return ROUTER.find(method, path.partition("?")[0])[0].endpoint.__wrapped__


def test_every_writing_route_is_in_a_table():
    known = {handler_of(*parse(write.request)[1:3]) for write in (*WRITES, *OUTSIDE_WRITES)}
    known |= {handler_of("POST", path) for path in ONLY_READ}
    writing = [route for route in ROUTES if route[0] not in ("GET", "HEAD")]
    assert [(m, path) for m, path, handler in writing if handler.__wrapped__ not in known] == []


@pytest.fixture(scope="module")
def server_and_mailbox(tmp_path_factory, authority):
    directory = tmp_path_factory.mktemp("cairn")
    with (
        counterparts() as (settings, mailbox),
        server_for_held_fronts(directory, authority, SETTINGS | settings) as server,
    ):
        yield server, mailbox


@pytest.fixture
async def front(server_and_mailbox):
    server, mailbox = server_and_mailbox
    with peers_of(server) as peers:
        peer = await peers.add_server()
        async with HeldFront(server, lambda: OutsideScene(server, mailbox, peers, peer)) as held:
            yield held


@each_hang_up
@pytest.mark.parametrize("write", [each for each in OUTSIDE_WRITES if each.opposite], ids=label)
async def test_after_a_hang_up_the_acknowledged_value_stands(
    front, write, is_handed_over, is_repeated
):
    await hang_up_at_each_call(front, write, is_handed_over, is_repeated)


@each_disturbance(OUTSIDE_WRITES)
async def test_a_waiting_client_gets_it_done_once_or_refused_whole(front, write, disturb):
    await disturb_each_call(front, write, disturb)
