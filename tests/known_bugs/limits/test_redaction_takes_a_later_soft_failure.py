"""A bulk redaction is ordered for a banned user. A message of theirs then comes, and is
soft-failed. In the control the room has shown another event first.
"""

from cairn.rooms.model import Verdict
from tests.moderation.test_jobs_on_a_shard import front, order_for, run_to_end
from tests.rigs.known_bugs import CONTROL, bug_if, known_bug
from tests.rooms.room_rig import Branch, receive, say
from tests.rooms.test_closing_gaps import TROLL, ban, peopled

__all__ = ["front"]


@known_bug("redaction-takes-later-soft-failure")
async def test_only_what_came_before_the_order_goes(front):
    def begin(shard):
        late = Branch(room := peopled(shard)).say(TROLL)
        ban(room)
        return room, late

    def arrive(_):
        if CONTROL:
            say(room)
        (outcome,) = receive(room, late)
        assert outcome.verdict is Verdict.SOFT_FAILED
        return outcome.number

    room, late = await front.local.on_shard(0, begin)
    order = await order_for(front, TROLL)
    await front.local.on_shard(0, lambda shard: shard.await_effects())
    number = await front.local.on_shard(0, arrive)
    await run_to_end(front, order)
    bug_if(await front.local.on_shard(0, lambda _: room.entry(number).redacted_by))
