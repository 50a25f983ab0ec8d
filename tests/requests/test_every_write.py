"""Every write is disturbed at each of its calls: by a hang-up, a handover or a suspension."""

import asyncio
import itertools

import pytest

from tests.requests.held_front import HeldFront, server_for_held_fronts
from tests.requests.scene import Scene, lines, parse
from tests.requests.writes import SYNAPSE, WRITES
from tests.rigs.basics import SETTINGS
from tests.rigs.waiting import eventually


def label(write):
    _, method, path, _ = parse(write.request)
    return f"{method} {path.removeprefix('/_matrix/client/v3')}"


@pytest.fixture(scope="module")
def server(tmp_path_factory, authority):
    with server_for_held_fronts(tmp_path_factory.mktemp("cairn"), authority, SETTINGS) as running:
        yield running


@pytest.fixture
async def front(server):
    async with HeldFront(server) as held:
        yield held


async def arrive_late(front, write, held_call, is_handed_over, is_repeated):
    """The held call arrives ahead of its withdrawal. False if the request has no such call."""
    scene, links = await Scene(front.server).set_up(write), []

    async def hold(number):
        if number == held_call:
            links.append(await front.hold_link())

    watch, request = front.watch_next_write(hold), scene.fill_in(write.request)
    client = asyncio.create_task(scene.send(request, front.port))
    await eventually(lambda: client.done() or (links and links[0].holds(watch.calls[held_call])))
    if not links:
        assert client.result()[0] < 300, client.result()
        return False
    ahead = len(links[0].held)
    client.cancel()
    await eventually(lambda: not watch.request.connection.is_open)
    if is_repeated:
        await scene.renew_nonce()
        scene.learn((await scene.send(scene.fill_in(write.request)))[1])
    is_taken = all([await scene.is_taken(line) for line in lines(write.opposite)])
    assert is_taken or not is_repeated, held_call
    if is_handed_over:
        await front.hand_over_every_shard()
    acknowledged = await scene.read(write)
    links[0].let_through(ahead)
    await scene.read(write)  # By its answer, the worker has read the held call.
    links[0].mend()
    await watch.has_ended.wait()
    await front.await_effects()
    assert await scene.read(write) == acknowledged or not is_taken, (held_call, watch.calls)
    return True


@pytest.mark.parametrize(
    ("is_handed_over", "is_repeated"),
    [(False, True), (True, True), (False, False)],
    ids=["repeated", "repeated to a new owner", "not repeated"],
)
@pytest.mark.parametrize("write", [each for each in WRITES if each.opposite], ids=label)
async def test_after_a_hang_up_the_acknowledged_value_stands(
    front, write, is_handed_over, is_repeated
):
    for held_call in itertools.count():
        if not await arrive_late(front, write, held_call, is_handed_over, is_repeated):
            break
    assert held_call > 0


def shape(value):
    """What two scenes have in common, though their names and times differ."""
    if isinstance(value, dict):
        return sorted(map(shape, value.values()), key=repr)
    if isinstance(value, list):
        return list(map(shape, value))
    return value if value is None or (type(value) is int and value < 1000) else ""


async def disturbed(front, write, call, disturb):
    """Gives the number of calls, the refusal, whether the value has changed, and its shape."""
    scene = await Scene(front.server).set_up(write)
    before = await scene.read(write)

    async def before_call(number):
        if number == call:
            await disturb(front, scene, write)

    watch = front.watch_next_write(before_call)
    status, reply = await scene.send(scene.fill_in(write.request), front.port)
    scene.learn(reply)
    after = await scene.read(write)
    return len(watch.calls), status >= 300 and reply, after != before, shape(after)


async def handover(front, scene, write):
    await front.hand_over_every_shard()


async def suspension(front, scene, write):
    who = "guest" if parse(write.request)[0] == "guest" else "me"
    await scene.ok(f'admin: PUT {SYNAPSE}/suspend/${who} {{"suspend":true}}')


BY_MEMBERS = [each for each in WRITES if parse(each.request)[0] != "admin"]
DISTURBED = [*((each, handover) for each in WRITES), *((each, suspension) for each in BY_MEMBERS)]


@pytest.mark.parametrize(
    ("write", "disturb"), DISTURBED, ids=[f"{label(w)}-{d.__name__}" for w, d in DISTURBED]
)
async def test_a_waiting_client_gets_it_done_once_or_refused_whole(front, write, disturb):
    calls, refusal, *usual = await disturbed(front, write, None, disturb)
    assert not refusal
    for call in range(calls):
        _, refusal, *outcome = await disturbed(front, write, call, disturb)
        if refusal:
            assert (disturb, refusal["errcode"], outcome[0]) == (
                suspension,
                "M_USER_SUSPENDED",
                False,
            ), call
        else:
            assert outcome == usual, call
