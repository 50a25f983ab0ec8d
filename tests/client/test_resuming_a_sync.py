"""A device whose session has gone gets its slow rooms too, and only it waits for them."""

import asyncio
from types import SimpleNamespace

import pytest

from cairn.accounts.memberships import Membership
from cairn.cluster.heard_tags import HeardTags
from cairn.cluster.shard.eras import LOST_ERA
from cairn.cluster.shard.position_tags import SOUND
from cairn.rooms.sync.catch_up import Answer
from cairn.rooms.views.news import News, View
from cairn.services.sync import rooms
from cairn.services.sync.hub import Reader
from cairn.services.sync.tail import Tail
from cairn.services.sync.watcher import Watcher
from cairn.services.sync_tokens import Token, parse_token


@pytest.fixture
def delays():
    """Seconds that each shard takes to answer."""
    return {0: 0, 1: 0.1}


@pytest.fixture
def unreadable():
    return []


@pytest.fixture
async def session(monkeypatch, delays, unreadable):
    async def catch_up(operation, shard, question):
        await asyncio.sleep(delays[shard])
        failed = [want.room_id for want in question.wants if want.room_id in unreadable]
        read = [want for want in question.wants if want.room_id not in failed]
        return Answer(1, [News(w.room_id, is_snapshot=w.is_new) for w in read], failed=failed)

    async def follow_rooms(reader, room_ids):
        return [Tail(room_id, 0) for room_id in room_ids]

    monkeypatch.setattr(rooms, "GRACE_S", 0.01)
    monkeypatch.setattr(rooms, "RESUMING_GRACE_S", 600)
    reader, joined = Reader("@ada:a", 0), Membership("join", "$join", "@ada:a", 0, b"", "12")
    reader.memberships = {0: {"!quick": joined}, 1: {"!slow": joined}}
    cluster = SimpleNamespace(call=catch_up, shard_of=["!quick", "!slow"].index, tags=())
    front = SimpleNamespace(cluster=cluster, tasks=SimpleNamespace(spawn=asyncio.create_task))
    front.service = lambda _: SimpleNamespace(folders={})
    hub = SimpleNamespace(front=front, attach=lambda *_: reader, follow_rooms=follow_rooms)
    hub.tails = SimpleNamespace(mending=set(), rooms={})
    session = rooms.RoomReader(Watcher(hub, "@ada:a", "phone"), rooms.Scope(lambda _: View(10)))
    session.resume(Token(), full_state=False)
    yield session
    session.stop()


async def harvested(session):
    async with asyncio.timeout(30):
        harvest = await session.harvest(is_strict=False)
    return {excerpt.news.room_id for excerpt in harvest.joined}


async def test_a_new_session_waits_for_a_shard_longer_than_a_long_poll_does(session):
    assert await harvested(session) == {"!quick", "!slow"}


async def test_its_next_reply_does_not_wait_for_a_shard_that_has_since_died(session, delays):
    await harvested(session)
    delays[1] = 600
    session.send_whole("!quick")
    session.send_whole("!slow")
    assert await harvested(session) == {"!quick"}


async def test_an_unreadable_room_gets_a_gap_and_later_comes_whole(session, unreadable):
    async def resumed():
        session.resume(parse_token(session.token.text(), 2), full_state=False)
        harvest = await session.harvest(is_strict=False)
        return {e.news.room_id: (e.news.is_limited, e.news.is_snapshot) for e in harvest.joined}

    unreadable.append("!quick")
    assert await resumed() == {"!quick": (True, False), "!slow": (False, False)}
    assert await resumed() == {"!slow": (False, False)}
    unreadable.clear()
    assert await resumed() == {"!quick": (False, True), "!slow": (False, False)}
    assert session.token.owed == []


async def test_a_strict_sync_waits_for_a_room_whose_feed_is_lost_meanwhile(session):
    await harvested(session)
    watcher, lost = session._watcher, Tail("!quick", 0)
    watcher.hub.front.feeds = SimpleNamespace(is_leased=lambda _: True)
    watcher.changed.clear()
    session.send_whole("!slow")
    strict = asyncio.create_task(session.harvest(is_strict=True))
    await asyncio.sleep(0)
    watcher.notice(lost)
    watcher.hub.tails.mending.add(0)
    assert {excerpt.news.room_id for excerpt in (await strict).joined} == {"!quick", "!slow"}


async def test_a_session_that_outlives_a_rollback_has_its_tags_judged_again(session):
    cluster, eras = session._watcher.hub.front.cluster, []

    async def call(operation, shard, question, catch_up=cluster.call):
        eras.append(question.era)
        return await catch_up(operation, shard, question)

    async def are_lost(questions):
        return [SOUND if tag == (1, 8) else LOST_ERA for tag in questions]

    def having_heard(tag):
        tags = HeardTags(0, are_lost), HeardTags(1, are_lost)
        tags[1].add(None, tag)
        return tags

    cluster.call, cluster.tags = call, having_heard((1, 7))
    session.resume(Token(shards={1: 1}, eras={1: 99}, tags={1: (1, 7)}), full_state=False)
    await harvested(session)
    assert sorted(eras) == [0, 99]
    cluster.tags = having_heard((1, 8))
    await session.recheck_tags()
    assert parse_token(session.token_for_client(), 2).tags == {1: (1, 7)}
    session.send_whole("!slow")
    await session.harvest(is_strict=False)
    await asyncio.gather(*session._asking.values())
    assert eras[2:] == [LOST_ERA]
