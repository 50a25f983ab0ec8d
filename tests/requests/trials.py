"""Disturbing a write at each of its calls: by a hang-up, a handover or a suspension."""

import asyncio
import itertools

import pytest

from tests.requests.scene import lines, parse
from tests.requests.writes import SYNAPSE
from tests.rigs.waiting import eventually

each_hang_up = pytest.mark.parametrize(
    ("is_handed_over", "is_repeated"),
    [(False, True), (True, True), (False, False)],
    ids=["repeated", "repeated to a new owner", "not repeated"],
)


def label(write):
    _, method, path, _ = parse(write.request)
    return f"{method} {path.removeprefix('/_matrix/client/v3')}"


async def arrive_late(front, write, held_call, is_handed_over, is_repeated):
    """The held call arrives ahead of its withdrawal. False if the request has no such call."""
    scene, links = await front.new_scene().set_up(write), []

    async def hold(number):
        if number == held_call:
            links.append(await front.hold_link())

    watch, request = front.watch_next_write(hold), scene.fill_in(write.request)
    client = asyncio.create_task(scene.send(request, front.port))
    await eventually(lambda: client.done() or (links and links[0].holds(watch.calls[held_call])))
    if not links:
        assert client.result()[0] < 400, client.result()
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


async def hang_up_at_each_call(front, write, is_handed_over, is_repeated):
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
    """Gives the number of calls, the refusal, whether the value changed, its shape, the status."""
    scene = await front.new_scene().set_up(write)
    before = await scene.read(write)

    async def before_call(number):
        if number == call:
            await disturb(front, scene, write)

    watch = front.watch_next_write(before_call)
    status, reply = await scene.send(scene.fill_in(write.request), front.port)
    assert status >= 400 or "error" not in (reply if isinstance(reply, dict) else {})
    scene.learn(reply)
    after = await scene.read(write)
    return len(watch.calls), status >= 400 and reply, after != before, shape(after), status


async def handover(front, scene, write):
    await front.hand_over_every_shard()


async def suspension(front, scene, write):
    who = "guest" if parse(write.request)[0] == "guest" else "me"
    await scene.ok(f'admin: PUT {SYNAPSE}/suspend/${who} {{"suspend":true}}')


def each_disturbance(writes):
    """An admin cannot be suspended meanwhile."""
    by_others = [each for each in writes if parse(each.request)[0] != "admin"]
    pairs = [*((each, handover) for each in writes), *((each, suspension) for each in by_others)]
    names = [f"{label(write)}-{disturb.__name__}" for write, disturb in pairs]
    return pytest.mark.parametrize(("write", "disturb"), pairs, ids=names)


async def disturb_each_call(front, write, disturb):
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
