"""Counts by thread, and the transaction ID of an older message."""

import pytest

from cairn.rooms.actions.sending import send_message
from cairn.rooms.history.pages import read_event
from cairn.rooms.views.news import Viewer
from cairn.rooms.views.own_events import forget_echoes
from tests.known_bugs.steps import in_thread
from tests.moderation.moderating import newcomer
from tests.rigs.basics import parallel
from tests.rigs.local import LocalCluster
from tests.rigs.members import section
from tests.rigs.time_passing import expire_all, pass_time
from tests.rooms.room_rig import ADA, new_room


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
        assert await has_id(first, 23.9) == lasts
        second = await send("second")
        assert not await has_id(first, 26)
        assert await has_id(second, 26) == lasts
