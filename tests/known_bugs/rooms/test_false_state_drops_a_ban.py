"""A member's server withholds a parent, and gives a state that lacks a departed moderator's ban.

The ban is gone for as long as that gap is open. In the control the parent comes.
"""

from tests.known_bugs.rigs.marks import CONTROL, known_bug, verdict
from tests.rooms.conftest import on_shard  # noqa: F401
from tests.rooms.room_rig import ADA, Branch, receive, state_ids
from tests.rooms.test_closing_gaps import EVE, MOD, TROLL, across, peopled


def membership(shard):
    room, key = peopled(shard, "11"), ("m.room.member", TROLL)
    branch = Branch(room)
    joined = branch.state[key]
    receive(room, branch.member(TROLL, "ban", MOD), branch.member(MOD, "leave"))
    with room.writing():
        false = room.state_from_ids((branch.state | {key: joined}).values())
    withheld = branch.say(EVE)
    across(room, branch.say(EVE), false)
    receive(room, *[withheld] * CONTROL)
    return room.membership(TROLL)


@known_bug("false-state-in-gap")
def test_false_state_drops_a_ban(on_shard):  # noqa: F811
    found = []
    on_shard(lambda shard: found.append(membership(shard)))
    verdict("ban", found[0], found == ["ban"])


def test_an_honest_fork_gives_that_very_state(on_shard):  # noqa: F811
    """Why the state cannot be refused, nor the ban put back."""

    def check(shard):
        room, key = peopled(shard, "11"), ("m.room.member", TROLL)
        branch, fork = Branch(room), Branch(room)
        joined = branch.state[key]
        branch.clock += 100
        receive(room, branch.member(TROLL, "ban", MOD), branch.member(MOD, "leave"))
        receive(room, fork.member(MOD, "leave", ADA), fork.member(MOD))
        assert state_ids(room) == branch.state | {key: joined}

    on_shard(check)
