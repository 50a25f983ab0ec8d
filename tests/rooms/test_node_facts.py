"""What is remembered of old nodes must agree with the nodes, and spare their reading."""

import random

import pytest

from cairn.rooms.registry import require_room
from cairn.rooms.store import node_facts
from cairn.rooms.store.auth_graph import AuthGraph
from cairn.rooms.store.node_facts import Ages
from tests.rooms.room_rig import Branch, new_room, receive


@pytest.mark.parametrize("wild_share", [0, 0.002, 0.2])
def test_no_node_is_called_older_than_it_is(wild_share):
    chance, ages, now, answered = random.Random(1), Ages(), 0, 0
    stamps = {number: chance.randrange(1 << 20) for number in range(1, 50)}
    for number in range(50, 3000, 2):
        now += chance.choice([0, 1, 20, 5000])
        spread = 100_000 if chance.random() < wild_share else 100
        stamps[number] = now + chance.randint(-spread, spread)
        ages.note(number, stamps[number])
        for old in [number, *chance.sample(list(stamps), 10)]:
            assert not ages.is_surely_before(old, stamps[old])
            answered += ages.is_surely_before(old, now)
    assert answered > (0 if wild_share else 10_000)


def test_a_new_owner_reads_the_nodes_that_the_last_one_need_not(on_shard, monkeypatch):
    users, read, node = [f"@guest:s{n}.test" for n in range(4)], [], AuthGraph.node
    monkeypatch.setattr(AuthGraph, "node", lambda graph, n: read.append(n) or node(graph, n))
    monkeypatch.setattr(node_facts, "MARK_EVERY_MS", -1)
    joins = []

    def ask(room):
        read.clear()
        for join in joins[:-1]:
            number = room.events.require(join.event_id)
            assert room.graph.is_before(number, joins[-1].origin_server_ts + 1)
        return len(read)

    def join_and_ask(shard):
        branch = Branch(room := new_room(shard))
        branch.clock += 3_600_000
        joins.extend(map(branch.member, users))
        receive(room, *joins)
        assert ask(room) == 0
        assert not room.graph.is_before(room.last_number, joins[-1].origin_server_ts)

    def ask_again(shard):
        assert ask(require_room(shard, joins[0].room_id)) > 0

    on_shard(join_and_ask, ask_again)
