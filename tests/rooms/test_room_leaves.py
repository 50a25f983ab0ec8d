"""Members who page through the same stretch share its rendering, and each still gets their own."""

import random

import pytest

from cairn.rooms.compaction.cutting import choose_cut, make_cut
from cairn.rooms.history import page_cache
from cairn.rooms.history import relations as reading  # noqa: F401
from cairn.rooms.history.pages import Walk, read_messages, read_pages_ahead
from cairn.rooms.views.filters import EVERYTHING, EventFilter
from cairn.rooms.views.news import Viewer
from tests.rooms.room_rig import ADA, Branch, new_room, receive, say, whole_timeline

LOCALS = [f"@u{number}:cairn.test" for number in range(5)]
STRANGERS = [f"@far{number}:b.test" for number in range(3)]
VIEWERS = [Viewer(ADA), Viewer(LOCALS[0], ignored=frozenset(STRANGERS[:1])), *map(Viewer, LOCALS)]
NEVER_SHARED = EventFilter(not_types=("org.example.unused",))


def pages(room, viewer, wanted, limit, backwards=True, start=None, stop=None):
    """Every event that a walk shows, and the checkpoints that it names."""
    events, cuts = [], []
    while True:
        walk = Walk(start, stop, backwards, limit, wanted)
        chunk = read_messages.function(room.shard, room.room_id, viewer, walk)
        assert len(chunk.events) <= limit
        events, start = events + chunk.events, chunk.end
        cuts += [chunk.cut.number] if chunk.cut else []
        if start is None:
            return events, cuts


def send(room, sender, kind, content, state_key=None):
    with room.writing():
        return room.send(sender, kind, content, state_key)


def stir(room, rng):
    entries = whole_timeline(room, limit=500)[0]
    target, user, dice = rng.choice(entries).event, rng.choice(LOCALS), rng.random()
    if dice < 0.7:
        branch = Branch(room, rng.choice(entries[-12:]))
        sender = rng.choice(STRANGERS)
        name = str(rng.random())
        receive(room, branch.member(sender, displayname=name), branch.say(sender, name))
    elif dice < 0.78:
        membership = "leave" if room.membership(user) == "join" else "join"
        if room.membership(user) != "ban":
            send(room, user, "m.room.member", {"membership": membership}, user)
    elif dice < 0.81:
        branch = Branch(room, rng.choice(entries[-12:]))
        receive(room, branch.member(user, "leave", ADA), branch.say(body=str(rng.random())))
    elif dice < 0.84:
        setting = rng.choice(["joined", "shared"])
        send(room, ADA, "m.room.history_visibility", {"history_visibility": setting}, "")
    elif dice < 0.9 and (target.state_key is None or target.sender in STRANGERS):
        send(room, ADA, "m.room.redaction", {"redacts": target.event_id})
    elif dice < 0.95:
        relation = {"rel_type": "m.thread", "event_id": target.event_id}
        send(
            room, ADA, "m.room.message", {"msgtype": "m.text", "body": "", "m.relates_to": relation}
        )
    else:
        say(room)


@pytest.mark.parametrize("seed", range(4))
def test_shared_pages_are_those_that_each_reader_would_get_alone(on_shard, monkeypatch, seed):
    monkeypatch.setattr(page_cache, "LEAF_SLOTS", 8)
    shared, print_of = [], page_cache.print_of
    monkeypatch.setattr(page_cache, "print_of", lambda *given: shared.append(1) or print_of(*given))

    def work(shard):
        room, rng = new_room(shard), random.Random(seed)
        for user in LOCALS:
            send(room, user, "m.room.member", {"membership": "join"}, user)
        for turn in range(12):
            for _ in range(12):
                stir(room, rng)
            if turn == 8:
                make_cut(room, choose_cut(room, 100, None))
            tokens = ["c" + entry.cursor.hex() for entry in whole_timeline(room, limit=500)[0]]
            for viewer in VIEWERS:
                ends = [rng.choice([None, rng.choice(tokens)]) for _ in range(2)]
                how = rng.choice([1, 5, 8, 1000]), rng.random() < 0.7, *ends
                alone = pages(room, viewer, NEVER_SHARED, *how)
                assert pages(room, viewer, EVERYTHING, *how) == alone

    on_shard(work)
    assert len(shared) > 100


def test_a_gap_is_read_twice_however_many_members_fill_it(on_shard):
    def work(shard):
        room = new_room(shard)
        for user in LOCALS:
            send(room, user, "m.room.member", {"membership": "join"}, user)
        branch = Branch(room)
        for number in range(500):
            user = f"@guest{number}:b.test"
            receive(room, branch.member(user), branch.say(user))
        read, entry = [], room.events.entry
        room.events.entry = lambda number: read.append(number) or entry(number)
        counts = []
        for user in LOCALS:
            assert len(pages(room, Viewer(user), EVERYTHING, 1000)[0]) == room.last_number
            counts.append(len(read))
            read.clear()
        assert min(counts[:2]) >= 1000
        assert max(counts[2:]) < 4 * page_cache.LEAF_SLOTS

    on_shard(work)


@pytest.mark.parametrize("is_read_ahead", [False, True])
def test_a_gap_up_to_a_token_is_shared_from_its_first_reader(on_shard, is_read_ahead):
    def work(shard):
        room = new_room(shard)
        for user in LOCALS[:2]:
            send(room, user, "m.room.member", {"membership": "join"}, user)
        since, branch = room.position, Branch(room)
        receive(room, *(branch.say(body=str(number)) for number in range(1000)))

        def fill(user):
            return pages(room, Viewer(user), EVERYTHING, 300, stop=f"p{since}")[0]

        if is_read_ahead:
            walk = Walk(None, f"p{since}", True, 300, EVERYTHING)
            assert len(read_pages_ahead(shard, room.room_id, Viewer(LOCALS[0]), walk)) == 4
        else:
            fill(LOCALS[0])
        read, entry = [], room.events.entry
        room.events.entry = lambda number: read.append(number) or entry(number)
        assert len(fill(LOCALS[1])) == 1000
        assert len(read) < 4 * page_cache.LEAF_SLOTS

    on_shard(work)
