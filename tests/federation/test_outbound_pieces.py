import random
from collections import Counter
from types import SimpleNamespace

import msgspec
import orjson
import pytest

from cairn.federation.transactions import Signal, TransactionMaker, pack_signals
from cairn.net.rpc.connection import pack
from cairn.protocol.canonical import encode_canonical
from cairn.rooms.outbox.lanes import (
    LANES,
    MOST_SENDERS,
    Recipients,
    fewest_senders,
    lane_of,
    lanes_in,
    share_lanes,
)
from cairn.rooms.outbox.outbound_rows import Cursor, Push
from cairn.rooms.outbox.subscribers import Item, Subscriber


def cluster_of(count, fronts_each=2):
    nodes = [f"node{number}" for number in range(count)]
    return nodes, [f"{node}/front{number}" for node in nodes for number in range(fronts_each)]


def assert_equal_shares(shares):
    assert sorted(n for mask in shares.values() for n in lanes_in(mask)) == list(range(LANES))
    assert {mask.bit_count() - LANES // len(shares) for mask in shares.values()} <= {0, 1}


@pytest.mark.parametrize("count", [1, 2, 3, 12, 48])
def test_each_lane_has_one_sender_and_senders_are_apart_with_equal_shares(count):
    nodes, fronts = cluster_of(count)
    few, many = (share_lanes(fronts, n, nodes) for n in (fewest_senders(2 * count), MOST_SENDERS))
    assert len(few) <= max(2, count // 3) and len(many) == min(count, MOST_SENDERS)
    for shares in few, many:
        assert_equal_shares(shares)
        assert len({front.split("/")[0] for front in shares}) == len(shares)
    assert share_lanes([], 0, nodes) == {}


@pytest.mark.parametrize("senders", [4, MOST_SENDERS])
def test_a_dead_senders_lanes_move_whole_and_another_death_moves_none(senders):
    nodes, fronts = cluster_of(12)
    before = share_lanes(fronts, senders, nodes)
    for dead in fronts:
        after = share_lanes([front for front in fronts if front != dead], senders, nodes)
        assert sorted(after.values()) == sorted(before.values())
        assert dead in before or after == before


@pytest.mark.parametrize(("senders", "fronts_each"), [(4, 2), (MOST_SENDERS, 2), (MOST_SENDERS, 5)])
def test_survivors_keep_their_own_lanes_and_share_those_of_lost_nodes_equally(senders, fronts_each):
    rng, (nodes, fronts) = random.Random(1), cluster_of(12, fronts_each)
    before = share_lanes(fronts, senders, nodes)
    for count in list(range(1, 12)) * 3:
        left = rng.sample(nodes, count)
        after = share_lanes([f for f in fronts if f.split("/")[0] in left], senders, nodes)
        of_seat = Counter()
        for front, mask in after.items():
            node, place = front.split("/front")
            of_seat[node, min(int(place), fronts_each - 1 - int(place))] += mask
        assert_equal_shares(of_seat)
        assert all(before.get(front, 0) & ~mask == 0 for front, mask in after.items())


def test_a_large_loss_adds_nothing_to_the_senders_and_a_small_one_adds_no_sender():
    nodes, fronts = cluster_of(12)
    before, small, large = (share_lanes(fronts[: 2 * n], MOST_SENDERS, nodes) for n in (12, 11, 7))
    assert small.keys() < before.keys()
    assert large.keys() == set(fronts[:14])
    assert all(large[front] == before[front] for front in large.keys() & before.keys())


def test_senders_have_equal_shares_and_only_lose_lanes_to_a_further_sender_or_node():
    (nodes, fronts), before = cluster_of(12, 1), {}
    for senders in range(1, 13):
        assert_equal_shares(after := share_lanes(fronts, senders, nodes))
        assert after == share_lanes(fronts[:senders], MOST_SENDERS, nodes[:senders])
        assert all(after[front] & ~mask == 0 for front, mask in before.items())
        before = after


def test_a_change_leaves_earlier_recipients_as_they_were():
    rng, history = random.Random(1), [(Recipients(), set())]
    for _ in range(2000):
        server, is_in = f"s{rng.randrange(600)}.test", rng.random() < 0.6
        recipients, model = history[-1]
        history.append(
            (recipients.changed(server, is_in), model | {server} if is_in else model - {server})
        )
    for recipients, model in history[::50]:
        assert lanes_in(recipients.mask) == {lane_of(server) for server in model}
        for lanes in (frozenset(range(LANES)), frozenset(range(9))):
            assert sorted(recipients.within(lanes)) == sorted(
                s for s in model if lane_of(s) in lanes
            )


def test_transactions_are_canonical_and_their_ids_never_repeat():
    makers = [TransactionMaker("a.test") for _ in range(50)]
    made = [maker.make([b'{"a":1}', b"{}"], [b"{}"]) for maker in makers for _ in range(3)]
    assert len({transaction.uri for transaction in made}) == len(made)
    assert encode_canonical(orjson.loads(made[0].body)) == made[0].body


def test_merging_keeps_the_last_word_on_each_subject():
    def receipt(user, event_id, **data):
        read = {user: {"event_ids": [event_id], "data": data}}
        return {"edu_type": "m.receipt", "content": {"!r": {"m.read": read}}}

    def typing(is_typing):
        content = {"room_id": "!r", "user_id": "@a", "typing": is_typing}
        return {"edu_type": "m.typing", "content": content}

    threaded, both = receipt("@a", "$t", thread_id="$root"), receipt("@a", "$2")
    both["content"]["!r"]["m.read"] |= receipt("@b", "$1")["content"]["!r"]["m.read"]
    edus = [typing(True), receipt("@a", "$1"), receipt("@b", "$1"), threaded, receipt("@a", "$2")]
    signals = [Signal.of(encode_canonical(edu)) for edu in [*edus, typing(False)]]
    assert pack_signals(signals, 6) == ([signal.json for signal in signals], 6)
    assert pack_signals(signals, 3) == (
        [*map(encode_canonical, [typing(False), both, threaded])],
        6,
    )
    assert pack_signals(signals, 2)[1] == 3
    assert pack_signals(signals, 0) == ([], 0)


def test_a_replay_gives_each_server_just_the_rows_that_it_lacks():
    rng, servers = random.Random(2), [f"s{number}.test" for number in range(60)]
    cursors = [Cursor(rng.randrange(100, 200)) for _ in range(LANES)]
    for server in servers[:10]:
        cursors[lane_of(server)].behind[server] = rng.randrange(100)
    rooms, items, owed = {name: Recipients(rng.sample(servers, 20)) for name in "abc"}, [], set()
    for number in range(1, 301):
        room_id = rng.choice("abc")
        if rng.random() < 0.1:
            rooms[room_id] = rooms[room_id].changed(rng.choice(servers), rng.random() < 0.5)
        items.append(Item(room_id, rooms[room_id], pack(number)))
        for server in filter(rooms[room_id].__contains__, servers):
            cursor = cursors[lane_of(server)]
            if number > cursor.behind.get(server, cursor.number):
                owed.add((number, server))
    pushes, named, sent = [], {}, set()
    link = SimpleNamespace(notify=lambda _, body: pushes.append(body))
    subscriber = Subscriber(link, 0, 1, (1 << LANES) - 1, 0, cursors)
    for last in range(30, 301, 30):
        subscriber.push(items, 1, last, 0, [rng.choice(items[:last])])
    for body in pushes:
        for number, room_id, names, _ in msgspec.msgpack.decode(body, type=Push).rows:
            named[room_id] = names or named[room_id]
            sent |= {(number, server) for server in named[room_id] if number}
    assert sent == owed
