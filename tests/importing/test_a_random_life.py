"""A Synapse lives at random, also while it is copied. Both servers are asked the same questions."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.importing.random_life import Life
from tests.move.moving_rig import tracebacks
from tests.rigs.moving_in import OldServer


def reason_for(life, who, room, way, before, after):
    """Why Cairn gives other texts than Synapse did. The manual lists each reason."""
    membership, rights = life.ada.membership(room, who.id), life.rights_of(who.id, room)
    lost, gained = before - after, after - before
    if way == "threads" and not gained and not lost & life.threads_read_by(who, room):
        return "A thread is listed only to one who may read a reply in it"
    if membership == "join":
        return None
    if way == "state":
        return after == rights.topic and "A former member has the state of their last join's end"
    if lost & rights.ever or gained - rights.ever:
        return None
    return "A former member reads what the specification allows, and Synapse gives more or less"


@pytest.mark.parametrize("seed", [1, 2])
def test_everyone_gets_the_same_answers_after_the_move(world, seed):
    synapse, peer = OldServer(world), world.synapse()
    world.start()
    life = Life(synapse, peer, seed)
    life.go_on(100)
    synapse.copy_so_far("live")
    with ThreadPoolExecutor(1) as pool:
        living = pool.submit(life.go_on, 150)
        while not living.done():
            synapse.copy_so_far("live")
        living.result()
    life.go_on(50)
    life.kick_ban_and_unban()
    before, read_before = life.answers(), life.read_rooms()
    told_before = life.answers_to_the_peer()
    assert [bool(told_before[room]) for room in life.rooms] == [True, True, True, False]

    cairn = synapse.move()
    assert life.answers() == before
    assert life.answers_to_the_peer() == told_before
    for (who, room), ways in life.read_rooms().items():
        assert ways["messages"] == life.rights_of(who.id, room).paged
        assert who is not life.stranger or not any(ways.values())
        for way, after in ways.items():
            if (was := read_before[who, room][way]) != after:
                assert reason_for(life, who, room, way, was, after), (who.id, way, was, after)
    assert life.agrees_with_the_peer()
    cairn.must("verify")
    assert not tracebacks(cairn)
