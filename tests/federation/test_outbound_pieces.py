import random

import orjson

from cairn.federation.transactions import TransactionMaker, merge_edus
from cairn.protocol.canonical import encode_canonical
from cairn.rooms.remote.lanes import LANES, Recipients, lane_of, lanes_in, share_lanes


def test_each_lane_has_one_front_and_a_death_moves_only_its_own():
    fronts = tuple(f"node{n}/front0" for n in range(12))
    before, after = share_lanes(fronts), share_lanes(fronts[1:])
    for shares in (before, after):
        assert sorted(n for mask in shares.values() for n in lanes_in(mask)) == list(range(LANES))
    assert all(before[front] & after[front] == before[front] for front in after)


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
    merged = merge_edus(map(encode_canonical, [*edus, typing(False)]))
    assert list(map(orjson.loads, merged)) == [typing(False), both, threaded]
