"""A cutover that would keep requests waiting is refused with its reason, and holds nothing."""

import asyncio

from msgspec import msgpack
from msgspec.structs import replace

from cairn.move import cutover
from cairn.move.cutover import Departure, Phase
from tests.move.moving_rig import (
    chatting,
    in_thread,
    move,
    patched_program,
    refusal,
    start_pair,
    target_of,
    tracebacks,
)
from tests.rigs.members import Member
from tests.rigs.waiting import eventually

SLOW_WHILE_A_FILE_EXISTS = """
import asyncio, functools, os
from cairn.cli.commands import move
from cairn.monitoring.activity import Timing
from cairn.move import cutover, inspection, source, status

cutover.READYING_PATIENCE_S, move.LATE_REPLIES_PATIENCE_S = 12.0, 0.0
if os.path.exists({digests!r}):
    status.STALL_PATIENCE_S = 1.0
read, note, digest = source.read_news.function, Timing.note, inspection.digest_page

def digest_unless_starved(*arguments):
    if os.path.exists({digests!r}):
        raise source.Unavailable("Too busy")
    return digest(*arguments)

@functools.wraps(read)
async def read_slowly(*arguments):
    await asyncio.sleep(3.5 * os.path.exists({copy!r}))
    return await read(*arguments)

source.read_news.function, inspection.digest_page = read_slowly, digest_unless_starved
Timing.note = lambda self, s, code: note(self, s + 9 * os.path.exists({replies!r}), code)
"""

A_SEND_IS_STUCK = """
import asyncio, os, pathlib
from cairn.api import gate
from cairn.cli.commands import move
from cairn.monitoring import traffic

traffic.LONGEST_WAIT_S, move.LATE_REPLIES_PATIENCE_S = 40.0, 0.0
dispatch, check = gate.dispatch, move._await_timely_replies

async def hold(router, request):
    answer = await dispatch(router, request)
    if "/send/" in request.path and os.path.exists({stuck!r}):
        while not os.path.exists({checked!r}):
            await asyncio.sleep(0.05)
        request.deadline_s -= 45
        while os.path.exists({stuck!r}):
            await asyncio.sleep(0.05)
    return answer

async def check_just_before_the_backlog(access, tell):
    await check(access, tell)
    pathlib.Path({checked!r}).touch()
    while not await traffic.find_backlog(access):
        await asyncio.sleep(0.05)

gate.dispatch, move._await_timely_replies = hold, check_just_before_the_backlog
"""


async def test_one_late_send_stops_an_attempt_before_its_seal(start_cairn, tmp_path):
    stuck = tmp_path / "stuck"
    code = A_SEND_IS_STUCK.format(stuck=str(stuck), checked=str(tmp_path / "checked"))
    options = {"program": patched_program(tmp_path / "slow", code), "shards": 1}
    old, new = await start_pair(start_cairn, options)
    ada = await in_thread(Member, old, "ada")
    room = await in_thread(ada.room)
    await move(old, "start", "--to", new.data)
    stuck.touch()
    sending = asyncio.create_task(in_thread(ada.say, room, "late"))
    try:
        for _refuser in "a front", "the command":
            said = await refusal(old, "cutover")
            assert "has already kept @ada:" in said
            assert "still serving" in said
        assert (await move(old, "status"))["pause_s"] is None
    finally:
        stuck.unlink()
    await sending


async def slowable_pair(start_cairn, tmp_path):
    switches = {name: str(tmp_path / name) for name in ("copy", "digests", "replies")}
    program = patched_program(tmp_path / "slow", SLOW_WHILE_A_FILE_EXISTS.format(**switches))
    options = {"program": program, "shards": 1, "settings": {"processes.fronts": "1"}}
    return await start_pair(start_cairn, options)


async def test_a_trailing_copy_is_never_sealed_until_it_catches_up(start_cairn, tmp_path):
    old, new = await slowable_pair(start_cairn, tmp_path)

    async def trails():
        return not (await move(old, "status"))["is_caught_up"]

    async with chatting(old, rooms=1) as chatter:
        await move(old, "start", "--to", new.data)
        (tmp_path / "copy").touch()
        await eventually(trails)
        said = await refusal(old, "cutover")
        assert "of the 2 that a cutover allows" in said
        assert "did not become ready" in said
        assert "still serving" in said
        assert chatter.retries == []

        (tmp_path / "copy").unlink()
        await move(old, "start", "--to", new.data)
        assert (await move(old, "cutover"))["is_active"]
        await chatter.stop()
        assert chatter.longest_wait() < 60
        await in_thread(old.stop)
        assert await chatter.faults(target_of(new, old)) == []
    assert not tracebacks(old, new)


async def test_a_copy_that_always_trails_is_cut_over_with_a_long_pause(start_cairn, tmp_path):
    old, new = await slowable_pair(start_cairn, tmp_path)

    async def is_advised():
        return "--long-pause" in " ".join((await move(old, "status"))["problems"])

    async with chatting(old, rooms=1) as chatter:
        await move(old, "start", "--to", new.data)
        (tmp_path / "copy").touch()
        await eventually(is_advised)
        assert (await move(old, "cutover", "--long-pause"))["is_active"]
        await chatter.stop()
        assert chatter.longest_wait() < 60
        await in_thread(old.stop)
        assert await chatter.faults(target_of(new, old)) == []
    assert not tracebacks(old, new)


def test_only_the_attempt_that_asked_for_a_long_pause_gets_one():
    (asked,) = cutover.begin(Departure("new"), False, may_pause_long=True)
    sealed = replace(asked.new, phase=Phase.SEALED)
    assert not cutover.on_waiting(sealed, 29)
    (given_up,) = cutover.on_waiting(sealed, 31)
    (again,) = cutover.begin(given_up.new, False)
    assert cutover.on_waiting(replace(again.new, phase=Phase.SEALED), 11)


def test_a_departure_of_format_5_keeps_its_bytes_so_that_it_can_be_swapped():
    fields = {"target": "new", "phase": "aborted", "attempt": 1, "is_rehearsal": False}
    stored = msgpack.encode(fields | {"handover": None, "sealed_s": 0.0, "failure": ""})
    assert msgpack.encode(msgpack.decode(stored, type=Departure)) == stored


async def test_a_copy_that_gains_nothing_ends_the_command_and_goes_on(start_cairn, tmp_path):
    old, new = await slowable_pair(start_cairn, tmp_path)
    async with chatting(old, rooms=1) as chatter:
        (tmp_path / "digests").touch()
        assert "has gained nothing" in await refusal(old, "start", "--to", new.data)
        (tmp_path / "digests").unlink()
        assert (await move(old, "start", "--to", new.data))["is_within_reach"]
        assert chatter.retries == []


async def test_a_pause_is_added_to_late_replies_only_by_force(start_cairn, tmp_path):
    (tmp_path / "replies").touch()
    old, new = await slowable_pair(start_cairn, tmp_path)
    async with chatting(old, rooms=1):
        await move(old, "start", "--to", new.data)
        assert "sends already take over 5 s" in await refusal(old, "cutover")
        assert (await move(old, "cutover", "--force"))["is_active"]
