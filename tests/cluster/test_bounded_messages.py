"""No message between two processes grows with the data, and one that does harms no other call."""

import pytest

from cairn.accounts import memberships
from cairn.accounts.memberships import MEMBERSHIPS, ROOMS_OF_USER, Membership
from cairn.api.admin import rooms as admin
from cairn.net.rpc import connection
from cairn.protocol.errors import MatrixError
from cairn.rooms.actions import founding, inventory, summaries
from cairn.rooms.history import pages, state_pages
from cairn.rooms.history import relations as reading
from cairn.rooms.views.filters import EventFilter
from cairn.rooms.views.news import Viewer
from tests.cluster import ledger
from tests.rigs.local import LocalCluster
from tests.rooms.room_rig import new_room, say

ADA = "@ada:cairn.test"


async def test_a_reply_that_is_too_large_fails_alone(tmp_path, monkeypatch):
    async with LocalCluster(tmp_path) as local:
        await local.call(ledger.put_note, "a", bytes(300_000))
        links = list(local.cluster.dialer.connections.values())
        monkeypatch.setattr(connection, "MAX_MESSAGE_BYTES", 200_000)
        for call, status in [
            (local.call(ledger.get_note, "a"), 500),
            (local.call(ledger.put_note, "b", bytes(300_000)), 413),
        ]:
            with pytest.raises(MatrixError) as refusal:
                await call
            assert refusal.value.status == status
        assert await local.call(ledger.get_note, "b") is None
        assert links
        assert all(link.is_open for link in links)


async def test_a_users_rooms_reach_a_front_in_pages_and_as_one_update(tmp_path, monkeypatch):
    rows = {f"!{n}:far.test": Membership("leave", f"${n}", ADA, 0, bytes(8000)) for n in range(600)}

    def store(shard):
        for room_id, row in rows.items():
            MEMBERSHIPS.put(shard, ADA, room_id, value=row)
            shard.pause()

    async with LocalCluster(tmp_path) as local:
        await local.on_shard(ADA, store)
        monkeypatch.setattr(connection, "MAX_FRAME_BYTES", 2 << 20)
        updates = []
        feed = local.feeds.open(ROOMS_OF_USER, lambda *update: updates.append(update), print)
        await feed.follow([ADA])
        assert updates == [(ADA, rows, True)]
        assert await memberships.read_memberships(local.cluster, ADA) == rows


async def test_replies_about_a_room_of_large_events_are_bounded_in_bytes(tmp_path):
    large, viewer, count = "x" * 60_000, Viewer(ADA), 200

    def work(shard):
        room = new_room(shard)
        room_id, root = room.room_id, say(room).event.event_id
        thread = {"rel_type": "m.thread", "event_id": root}
        for number in range(count):
            with room.writing():
                room.send(ADA, "reply", {"body": large, "m.relates_to": thread})
                room.send(ADA, "m.room.member", {"membership": "ban", "x": large}, f"@{number}:a")
                room.send(ADA, "m.space.child", {"via": ["a"], "x": large}, f"!{number}:a")
            shard.pause()
        with room.writing():
            last = room.send(ADA, "m.room.topic", {"topic": large}, "").event.event_id
        query, replies = reading.Query(None, None, True, 500), []
        while not replies or query.start:
            replies.append(reading.read_relations(shard, room_id, viewer, root, query)[0])
            query.start = replies[-1].next
        assert sum(len(page.events) for page in replies) == count
        context, _ = pages.read_context(shard, room_id, viewer, last, 0, EventFilter())
        streamed, state = (shard, room_id, ADA, context.streamed), []
        replies.append(listing := state_pages.read_state(*streamed, None))
        state += listing.events
        while numbers := listing.numbers[len(state) - len(listing.events) :]:
            replies.append(state_pages.read_listed(*streamed, numbers))
            state += replies[-1]
        assert len(state) == len(list(room.state_items(room.current))) > 2 * count
        assert any(b'"state_key":"@ada:cairn.test"' in each for each in state)
        replies += context, founding.bans_of(shard, room_id, None), summaries._children(room)
        assert max(len(connection.pack(reply)) for reply in replies) < 9 << 20 < count * len(large)
        assert len(connection.pack(summaries.summarise(room))) < 4096

    async with LocalCluster(tmp_path, shards=1) as local:
        await local.on_shard(0, work)


async def test_the_operators_list_of_rooms_comes_in_pages(tmp_path, monkeypatch):
    monkeypatch.setattr(inventory, "ROOMS_PER_PAGE", 2)
    async with LocalCluster(tmp_path, shards=1) as local:
        made = await local.on_shard(0, lambda s: [new_room(s, name=n).room_id for n in "abcde"])
        assert [room.room_id for room in await admin._rooms_on(local.cluster, 0)] == sorted(made)
