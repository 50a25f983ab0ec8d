"""A context's state, counts by thread, and the transaction ID of an older message."""

import pytest

from cairn.rooms.actions.sending import send_message
from cairn.rooms.history import pages
from cairn.rooms.history.pages import read_context, read_event
from cairn.rooms.history.state_pages import read_state
from cairn.rooms.views.filters import EventFilter
from cairn.rooms.views.news import Viewer
from cairn.rooms.views.own_events import forget_echoes
from tests.known_bugs.steps import in_thread
from tests.moderation.moderating import newcomer
from tests.rigs.basics import parallel, q
from tests.rigs.local import LocalCluster
from tests.rigs.members import section
from tests.rigs.time_passing import expire_all, pass_time
from tests.rooms.room_rig import ADA, new_room, say

MEMBER, PADDING = "m.room.member", "m.room.third_party_invite"


def test_a_context_has_all_of_a_large_state_as_it_was_then(cairn):
    def state_at(event_id, wanted):
        path = f"/rooms/{q(room)}/context/{q(event_id)}?limit=0&filter={q(wanted)}"
        state = owner.ok("GET", path)["state"]
        assert len({each["event_id"] for each in state}) == len(state)
        return {(each["type"], each["state_key"]): each["event_id"] for each in state}

    owner, quiet = newcomer(cairn), newcomer(cairn)
    quiet.join(room := owner.room())
    parallel(lambda n: owner.put_state(room, PADDING, {"a": "x" * 64_000}, str(n)), range(140), 4)
    said, then = owner.say(room), owner.state_ids(room)
    owner.put_state(room, "m.room.topic", {"topic": "later"})
    assert state_at(said, "{}") == then
    del then[MEMBER, quiet.id], then["m.room.create", ""]
    assert state_at(said, '{"lazy_load_members":true,"not_types":["m.room.create"]}') == then


@pytest.mark.parametrize("level", [7, 8])
async def test_a_context_is_lazy_only_if_asked(tmp_path, monkeypatch, level):
    def story(shard):
        with (room := new_room(shard)).writing():
            for user_id in users:
                room.send(user_id, MEMBER, {"membership": "join"}, user_id)
        said = say(room).event.event_id
        found, _ = read_context(shard, room.room_id, Viewer(ADA), said, 0, EventFilter())
        if level == 7:
            assert found.streamed is None and ADA in str(found.state)
        else:
            listed = str(read_state(shard, room.room_id, ADA, found.streamed, None).events)
            assert all(user_id in listed for user_id in users)

    users = [f"@u{n}:cairn.test" for n in range(8)]
    monkeypatch.setattr(pages, "MAX_CONTEXT_STATE", 5)
    async with LocalCluster(tmp_path, shards=1, level=level) as local:
        await local.on_shard(0, story)


def test_counts_by_thread_add_up_to_the_rooms(cairn):
    def total(wanted):
        news = section(reader.sync(fresh=True, filter={"room": {"timeline": wanted}}), "join", room)
        threads = news.get("unread_thread_notifications", {}).values()
        return sum(each["notification_count"] for each in (news["unread_notifications"], *threads))

    owner, reader = newcomer(cairn), newcomer(cairn)
    reader.join(room := owner.room())
    parallel(lambda _: owner.say(room, **in_thread(owner.say(room))), range(110))
    assert total({"unread_thread_notifications": True}) == total({}) == 220


@pytest.mark.parametrize(("level", "lasts"), [(7, False), (8, True)])
async def test_a_transaction_id_lasts_a_day(tmp_path, monkeypatch, level, lasts):
    async def send(name):
        return await local.call(send_message, room_id, ADA, "D", "send", name, "a.b", b"{}")

    async def has_id(event_id, hours):
        pass_time(monkeypatch, hours * 3600)
        await local.on_shard(0, expire_all)
        await local.on_shard(0, forget_echoes)
        return b"transaction_id" in await local.call(
            read_event, room_id, Viewer(ADA, "D"), event_id
        )

    async with LocalCluster(tmp_path, shards=1, level=level) as local:
        room_id = await local.on_shard(0, lambda shard: new_room(shard).room_id)
        assert await has_id(first := await send("first"), 0)
        await local.reopen(0)
        assert await has_id(first, 0)  # Its clock starts before the time jumps.
        assert await has_id(first, 23.9) == lasts
        second = await send("second")
        assert not await has_id(first, 26)
        assert await has_id(second, 26) == lasts
