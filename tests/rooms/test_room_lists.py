"""Long lists of state, which are read in bulk, equal what is read one event at a time."""

import random
from operator import itemgetter

import orjson
import pytest

from cairn.cluster.sealed.cache import BLOCKS
from cairn.cluster.sealed.rewriting import seal
from cairn.protocol.client_format import client_json
from cairn.rooms.history import listing, state_pages
from cairn.rooms.history.state_pages import Selection, read_listed, read_state
from cairn.rooms.packs.unpacking import Unpacker
from cairn.rooms.past.past_states import PastState
from cairn.rooms.serving import reading, state_reads
from cairn.rooms.store import event_store
from cairn.rooms.store.schema import AUTH_EVENTS
from cairn.rooms.sync import state_news
from cairn.rooms.sync.catch_up import Question, Want, catch_up
from cairn.rooms.views.filters import EventFilter
from cairn.rooms.views.news import View, Viewer
from cairn.rooms.views.standing import standing_of
from tests.rooms.room_rig import ADA, Branch, new_room, receive
from tests.rooms.whole_state import state_and_chain

MEMBER = "m.room.member"
REPLACEMENT = {"prev_content", "prev_sender", "replaces_state"}
BY_ID = itemgetter("event_id")
USERS = [f"@u{number}:s{number % 3}.test" for number in range(600)]
ODD_CONTENT = [{}, {"displayname": "Zoë", "avatar_url": "mxc://a/b"}, {"displayname": [1]}]


def seal_members(shard):
    shard.pause()
    seal(AUTH_EVENTS.tree(shard))


def forget_events(caches=(BLOCKS, listing._sheets)):
    event_store._events.clear()
    for cache in caches:
        cache.clear()


def parsed(events):
    """Without what they replaced."""
    found = [orjson.loads(json) for json in events]
    for event in found:
        unsigned = event.get("unsigned", {})
        event["unsigned"] = {name: unsigned[name] for name in unsigned.keys() - REPLACEMENT}
    return found


def replaced_ids(events):
    return [orjson.loads(json).get("unsigned", {}).get("replaces_state") for json in events]


def cited_predecessor(room, event):
    cited = (room.lookup(event_id).entry.event for event_id in event.auth_events)
    return next((each.event_id for each in cited if each.key == event.key), None)


def crowded_room(shard, version):
    """Members in three sealed runs and in the engine. Gives a current, a past and a side state."""
    room, chance = new_room(shard, version), random.Random(1)
    branch = Branch(room)
    joins = [branch.member(user, **chance.choice(ODD_CONTENT)) for user in USERS]
    receive(room, *joins)
    past, side = room.current, Branch(room)
    for turn, user in enumerate(chance.sample(USERS, 400)):
        if turn % 150 == 0:
            seal_members(shard)
        content = {"ciphertext": "abcd"} if turn == 200 else chance.choice(ODD_CONTENT)
        receive(room, branch.member(user, chance.choice(["join", "leave"]), **content))
        if turn % 40 == 0:
            receive(room, branch.event(ADA, "org.example.widget", {"n": turn}, str(turn)))
            target = chance.choice(joins).event_id
            with room.writing():
                room.send(ADA, "m.room.redaction", {"redacts": target})
            branch = Branch(room)
    receive(room, *(aside := [side.member(user, "leave") for user in USERS[:5]]))
    return room, [room.current, past, room.lookup(aside[-1].event_id).entry.state_after]


def one_by_one(room, state):
    numbers = sorted(number for _, number in room.state_items(state))
    return [room.shard.pause() or room.event(number) for number in numbers]


def listed(room, selection, state):
    after = (MEMBER, "") if selection.only_members else ("m.room.a", "")
    resume = None if selection.as_profiles else (PastState(state), after)
    numbers, parts = [], []
    while True:
        page = read_state(room.shard, room.room_id, ADA, selection, resume)
        parts, numbers = parts + page.events, sorted(numbers + page.numbers)
        if (resume := page.resume) is None:
            break
    while numbers:
        events = read_listed(room.shard, room.room_id, ADA, selection, numbers[:500])
        parts, numbers = parts + events, numbers[len(events) :]
    return parts


@pytest.mark.parametrize(
    ("version", "sheet_bytes"), [("2", 1 << 20), ("12", 1 << 20), ("12", 9000)]
)
def test_clients_get_the_same_lists_wherever_the_events_lie(
    on_shard, monkeypatch, version, sheet_bytes
):
    monkeypatch.setattr(listing, "MAX_SHEET_BYTES", sheet_bytes)
    monkeypatch.setattr(state_pages, "LISTED_EVENTS", 300)
    monkeypatch.setattr(state_pages, "PAGE_BYTES", 50_000)

    def work(shard):
        room, states = crowded_room(shard, version)
        for state in states:
            events = one_by_one(room, state)
            members = [event for event in events if event.type == MEMBER]
            for selection, expected in [
                (Selection(), events),
                (Selection(True), members),
                (Selection(True, "leave"), [e for e in members if e.membership == "leave"]),
                (Selection(True, None, "leave"), [e for e in members if e.membership == "join"]),
            ]:
                # First with the sheets that other lists left.
                for caches in ([BLOCKS], [BLOCKS, listing._sheets]):
                    forget_events(caches)
                    found = listed(room, selection, state)
                    assert parsed(found) == parsed(map(client_json, expected))
                    assert replaced_ids(found) == [cited_predecessor(room, e) for e in expected]
        joined = [event for event in one_by_one(room, room.current) if event.membership == "join"]
        forget_events()
        parts = listed(room, Selection(as_profiles=True), room.current)
        named = {"display_name": "Zoë", "avatar_url": "mxc://a/b"}
        assert orjson.loads(b"{%b}" % b",".join(parts)) == {
            event.state_key: named if "avatar_url" in event.content else {} for event in joined
        }

    on_shard(work)


def test_a_list_of_members_unpacks_nothing_and_leaves_the_cache_alone(on_shard, monkeypatch):
    def work(shard):
        room = new_room(shard)
        branch = Branch(room)
        receive(room, *(branch.member(user) for user in USERS))
        seal_members(shard)
        expected = one_by_one(room, room.current)
        forget_events()
        monkeypatch.delattr(Unpacker, "values")
        page = read_state(shard, room.room_id, ADA, Selection(), None)
        assert parsed(page.events) == parsed(map(client_json, expected))
        assert not any(room.events.cached(number) for number in range(1, room.last_number))
        monkeypatch.delattr(event_store.EventStore, "read_many")
        assert read_state(shard, room.room_id, ADA, Selection(), None) == page

    on_shard(work)


@pytest.mark.parametrize("is_during_a_read", [False, True])
@pytest.mark.parametrize("selection", [Selection(True), Selection(as_profiles=True)])
def test_a_redacted_name_leaves_the_lists(on_shard, selection, is_during_a_read):
    def work(shard):
        room = new_room(shard)
        receive(room, join := Branch(room).member(USERS[0], displayname="Rude"))
        read_many = room.events.read_many

        def members():
            return b"".join(read_state(shard, room.room_id, ADA, selection, None).events)

        def redact():
            with room.writing():
                room.send(ADA, "m.room.redaction", {"redacts": join.event_id})

        def read_and_be_overtaken(*arguments, **options):
            yield from read_many(*arguments, **options)
            room.events.read_many = read_many
            redact()

        if is_during_a_read:
            room.events.read_many = read_and_be_overtaken
        assert b"Rude" in members()
        if not is_during_a_read:
            redact()
        assert b"Rude" not in members()
        assert USERS[0].encode() in members()

    on_shard(work)


def test_a_first_sync_has_every_member_that_its_filter_allows(on_shard):
    def work(shard):
        room, _ = crowded_room(shard, "12")
        events = one_by_one(room, room.current)
        want = Want(room.room_id, standing_of(room, ADA).position)
        for wanted in (EventFilter(), EventFilter(not_senders=frozenset(USERS[::2]))):
            forget_events()
            question = Question(Viewer(ADA), [View(0, state=wanted)], [want], None)
            (news,) = catch_up(shard, 0, question).joined
            shown = [event for event in events if event.sender not in wanted.not_senders]
            expected = parsed(client_json(event, with_room_id=False) for event in shown)
            assert sorted(parsed(news.state), key=BY_ID) == sorted(expected, key=BY_ID)

    on_shard(work)


def gap_in(room, wanted, limit=3):
    """Ada's sync across 300 joins, a widget and a ban, with the events that entered the state."""
    since, before, branch = room.position, one_by_one(room, room.current), Branch(room)
    receive(room, branch.event(ADA, "org.example.widget", {}, ""))
    receive(room, *(branch.member(user) for user in USERS[:300]))
    receive(room, branch.member(USERS[0], "ban", ADA), *(branch.say(USERS[1]) for _ in "abc"))
    want = Want(room.room_id, standing_of(room, ADA).position)
    question = Question(Viewer(ADA), [View(limit, state=wanted)], [want], since)
    (news,) = catch_up(room.shard, 0, question).joined
    return news, [event for event in one_by_one(room, room.current) if event not in before]


@pytest.mark.parametrize("limit", [3, 6])
@pytest.mark.parametrize(
    "wanted",
    [EventFilter(), EventFilter(lazy_load_members=True), EventFilter(not_types=("org.*",))],
)
def test_a_long_gap_gives_each_change_once(on_shard, wanted, limit):
    def work(shard):
        news, entered = gap_in(new_room(shard), wanted, limit)
        shown = parsed([*news.state, *news.members.values(), *news.timeline])
        state = {(e["type"], e["state_key"]): e["event_id"] for e in shown if "state_key" in e}
        state.pop((MEMBER, ADA), None)
        assert state == {e.key: e.event_id for e in entered if wanted.allows_type(e.type)}
        assert len({event["event_id"] for event in shown}) == len(shown)
        assert news.summary.joined == 300

    on_shard(work)


@pytest.mark.parametrize("most", [200, 100], ids=["counted", "known from the distance"])
def test_too_many_changes_of_members_still_bring_the_new_count(on_shard, monkeypatch, most):
    monkeypatch.setattr(state_news, "MAX_LAZY_MEMBER_CHANGES", most)
    monkeypatch.setattr(state_news, "MAX_FOLLOWED_CHANGES", 2 * most)

    def work(shard):
        room = new_room(shard)
        with room.writing():
            room.send(ADA, "m.room.name", {"name": "Hall"}, "")
        news, _ = gap_in(room, EventFilter(lazy_load_members=True))
        assert [event["type"] for event in parsed(news.state)] == ["org.example.widget"]
        assert [event["state_key"] for event in parsed(news.members.values())] == [USERS[1]]
        assert (news.is_limited, news.summary.joined) == (True, 300)

    on_shard(work)


def test_servers_get_the_same_state_and_chain_in_short_pages(on_shard, monkeypatch):
    monkeypatch.setattr(reading, "MAX_LIST_BYTES", 50_000)
    monkeypatch.setattr(state_reads, "PAGE_VERSIONS", 37)
    monkeypatch.setattr(state_reads, "PAGE_NODES", 53)

    def work(shard):
        room, states = crowded_room(shard, "12")
        for state in states:
            events, bodies = one_by_one(room, state), []
            numbers, chain = state_and_chain(room, state)
            while len(bodies) < len(numbers):
                forget_events()
                bodies += reading.read_bodies(shard, room.room_id, numbers[len(bodies) :])
            assert bodies == [(e.event_id, e.json) for e in events]
            ids = orjson.dumps([event.event_id for event in events])
            assert state_reads.read_state_ids(shard, room.room_id, numbers) == ids
            assert chain == room.auth_chain(events)

    on_shard(work)
