"""Every write is disturbed at each of its calls: by a hang-up, a handover or a suspension."""

import pytest

from tests.requests.held_front import HeldFront, server_for_held_fronts
from tests.requests.scene import Scene
from tests.requests.trials import (
    disturb_each_call,
    each_disturbance,
    each_hang_up,
    hang_up_at_each_call,
    label,
)
from tests.requests.writes import WRITES
from tests.rigs.basics import SETTINGS


@pytest.fixture(scope="module")
def server(tmp_path_factory, authority):
    with server_for_held_fronts(tmp_path_factory.mktemp("cairn"), authority, SETTINGS) as running:
        yield running


@pytest.fixture
async def front(server):
    async with HeldFront(server, lambda: Scene(server)) as held:
        yield held


@each_hang_up
@pytest.mark.parametrize("write", [each for each in WRITES if each.opposite], ids=label)
async def test_after_a_hang_up_the_acknowledged_value_stands(
    front, write, is_handed_over, is_repeated
):
    await hang_up_at_each_call(front, write, is_handed_over, is_repeated)


@each_disturbance(WRITES)
async def test_a_waiting_client_gets_it_done_once_or_refused_whole(front, write, disturb):
    await disturb_each_call(front, write, disturb)
