"""Bulk redactions and shutdowns, with each step taken by the test."""

import pytest
from msgspec.structs import replace

from cairn.accounts.lifecycle import create_account
from cairn.accounts.users import Account
from cairn.cluster.tasks.queue import pending_tasks
from cairn.cluster.tasks.runner import _RUNNERS
from cairn.protocol.errors import MatrixError
from cairn.rooms.actions.aliases import read_alias
from cairn.rooms.actions.bulk_redaction import PROGRESS, Order, order_redactions
from cairn.rooms.actions.shutdown import SHUT_DOWN, order_shutdown, read_shutdown
from cairn.rooms.intake import later_refusals
from cairn.rooms.model import SOFT_FAILED, START
from cairn.rooms.registry import require_room
from cairn.services.rooms import shutdown  # noqa: F401
from cairn.services.rooms.bulk_redaction import redact_some
from cairn.services.rooms.creation import NewRoom, create_room
from tests.accounts.test_joins_that_overlap_changes import ADA, BOB, Front
from tests.actions.test_repeats_and_refusals import HALL
from tests.rigs.local import LocalCluster
from tests.rooms.room_rig import Branch, receive
from tests.rooms.test_closing_gaps import TROLL, ban, peopled

MESSAGES = 10


@pytest.fixture
async def front(tmp_path):
    async with LocalCluster(tmp_path, shards=1) as local:
        for user_id in ADA, BOB:
            await local.call(create_account, user_id, Account(0), "Name", None)
        front = Front(local)
        front.cluster.view, front.cluster.call_all = local.cluster.view, local.cluster.call_all
        yield front


async def spammed_room(front):
    def spam(shard):
        with (room := require_room(shard, room_id)).writing():
            for number in range(MESSAGES):
                room.send(BOB, "m.room.message", {"msgtype": "m.text", "body": str(number)})

    room_id = await create_room(front, ADA, NewRoom(preset="public_chat", room_alias_name="hall"))
    await front.join(room_id)
    await front.local.on_shard(0, spam)
    return room_id


async def order_for(front, user_id, limit=None):
    order = Order("job", user_id, None, None, limit, None, False)
    await front.call(order_redactions, user_id, order)
    return order


async def run_to_end(front, order):
    while not (await front.call(redact_some, ADA, order, 3))[1]:
        pass
    return await front.local.on_shard(0, lambda shard: PROGRESS.get(shard, "job"))


async def shut_down(front):
    [task] = [each for each in await front.call(pending_tasks, 0, 0) if each.kind == SHUT_DOWN]
    await _RUNNERS[SHUT_DOWN](front, task)
    assert (await front.call(read_shutdown, 0, "end")).is_done


async def members_of(front, room_id):
    return await front.local.on_shard(
        0, lambda shard: [user for user, _ in require_room(shard, room_id).members("join")]
    )


async def test_a_shutdown_does_not_wait_for_the_redaction_of_a_stranger(front):
    room_id = await spammed_room(front)
    await order_for(front, "@stranger:far.test")
    await front.call(order_shutdown, room_id, "end", None)
    await shut_down(front)
    assert await members_of(front, room_id) == []


async def test_only_the_member_whom_a_redaction_needs_waits_for_it(front):
    room_id = await spammed_room(front)
    order = await order_for(front, BOB)
    await front.call(order_shutdown, room_id, "end", None)
    with pytest.raises(MatrixError, match="redaction"):
        await shut_down(front)
    assert (await members_of(front, room_id), await front.call(read_alias, HALL)) == ([BOB], None)
    progress = await run_to_end(front, order)
    assert (progress.redacted, progress.failed) == (MESSAGES + 1, 0)
    await shut_down(front)
    assert await members_of(front, room_id) == []


async def test_a_job_with_a_limit_goes_on_where_the_last_release_left_it(front):
    def forget_new_fields(shard):
        progress = replace(PROGRESS.get(shard, "job"), ordered_at=0, place=START)
        PROGRESS.put(shard, "job", value=progress)

    await spammed_room(front)
    order = await order_for(front, BOB, limit=8)
    assert await front.call(redact_some, ADA, order, 3) == (3, False)
    await front.local.on_shard(0, forget_new_fields)
    assert (await run_to_end(front, order)).redacted == 8


@pytest.mark.parametrize("limit", [None, 1])
async def test_a_soft_failure_after_the_order_stays(front, limit):
    def begin(shard):
        branch = Branch(room := peopled(shard))
        earlier, later = branch.say(TROLL), branch.say(TROLL)
        ban(room)
        return room, receive(room, earlier)[0], later

    def redacted(shard):
        assert not any(later_refusals.WATCHED.under(shard))
        assert not any(later_refusals.FIRSTS.under(shard))
        return [bool(room.entry(each.number).redacted_by) for each in (first, second)]

    room, first, later = await front.local.on_shard(0, begin)
    order = await order_for(front, TROLL, limit)
    await front.local.on_shard(0, lambda shard: shard.await_effects())
    [second] = await front.local.on_shard(0, lambda _: receive(room, later))
    assert first.verdict is second.verdict is SOFT_FAILED
    await run_to_end(front, order)
    assert await front.local.on_shard(0, redacted) == [True, False]
