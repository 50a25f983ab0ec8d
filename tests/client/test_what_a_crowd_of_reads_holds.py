"""One member asks many times at once, and each request would hold megabytes across its calls."""

import asyncio
import json
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest
from msgspec import Raw

from cairn.accounts.account_data import GLOBAL, write_account_data
from cairn.accounts.ignoring import IGNORED_USERS
from cairn.rooms.actions.sending import send_state
from cairn.rooms.actions.summaries import describe_room
from cairn.rooms.history.pages import Walk, read_messages
from cairn.rooms.notifications.unread import list_notifications
from cairn.rooms.views.filters import EVERYTHING
from cairn.services.history import timeline
from cairn.services.push.inbox import notifications
from cairn.services.rooms import spaces
from cairn.services.rooms.creation import NewRoom, create_room
from cairn.services.rooms.spaces import Stop, Walks
from cairn.services.sync import device_lists, paging
from cairn.services.sync_tokens import Token
from tests.accounts.test_joins_that_overlap_changes import ADA, front
from tests.rigs.waiting import eventually

__all__ = ["front"]

CROWD = 40


@pytest.fixture(autouse=True)
def nobody_syncs(monkeypatch):
    hub = SimpleNamespace(followed_reader=lambda user_id: None)
    monkeypatch.setattr(device_lists, "Hub", lambda front: hub)


async def most_at_once(front, monkeypatch, operation, ask, expected):
    """Its calls of one operation are held until so many have come."""
    cluster, begun, may_go = front.local.cluster, [], asyncio.Event()
    call = cluster.call

    async def held(called, *arguments):
        if called is operation:
            begun.append(called)
            await may_go.wait()
        return await call(called, *arguments)

    monkeypatch.setattr(cluster, "call", held)
    crowd = asyncio.gather(*[ask() for _ in range(CROWD)])
    await eventually(lambda: len(begun) >= expected)
    for _ in range(20):  # Any other request would have made its earlier calls by now.
        await call(describe_room, "!none:cairn.test", ADA, False)
    most = len(begun)
    may_go.set()
    await crowd
    return most


@pytest.mark.parametrize(("ignored", "expected"), [(10, CROWD), (1000, 8)])
async def test_only_a_member_with_large_settings_takes_turns(front, monkeypatch, ignored, expected):
    front.cluster = front.local.cluster
    await create_room(front, ADA, NewRoom())
    users = json.dumps({"ignored_users": {f"@u{n}:a.test": {} for n in range(ignored)}})
    await front.call(write_account_data, ADA, GLOBAL, IGNORED_USERS, users.encode())

    def ask():
        return notifications(front, ADA, None, 10, False)

    assert await most_at_once(front, monkeypatch, list_notifications, ask, expected) == expected


async def test_pages_that_wait_for_another_server_hold_no_turn(front, monkeypatch):
    async def fill(*_):
        waiting.append(True)
        await asyncio.Event().wait()

    async def call(operation, *arguments):
        if operation is read_messages:
            return SimpleNamespace(gap="a gap", events=[])
        return await front.local.cluster.call(operation, *arguments)

    users = json.dumps({"ignored_users": {f"@u{n}:a.test": {} for n in range(1000)}})
    await front.call(write_account_data, ADA, GLOBAL, IGNORED_USERS, users.encode())
    front.cluster, waiting = SimpleNamespace(call=call), []
    monkeypatch.setattr(paging, "Hub", device_lists.Hub)
    monkeypatch.setattr(paging, "ReadAhead", lambda _: SimpleNamespace(gaps_of=lambda *_: None))
    monkeypatch.setattr(paging, "recent_page", AsyncMock(return_value=None))
    monkeypatch.setattr(timeline, "_fill", fill)
    monkeypatch.setattr(timeline, "page_of", lambda *_: {})
    asked = paging.PageRequest(ADA, "PHONE", "!a:far.test", Walk(None, None, True, 10, EVERYTHING))
    crowd = asyncio.gather(*[paging.read_page(front, asked) for _ in range(CROWD)])
    try:
        await eventually(lambda: len(waiting) == CROWD)
    finally:
        crowd.cancel()
        await asyncio.gather(crowd, return_exceptions=True)


async def test_changes_of_keys_bring_no_account_data(front, monkeypatch):
    async def noted(*arguments):
        replies.append(await call(*arguments))
        return replies[-1]

    await front.call(write_account_data, ADA, GLOBAL, "a", b'{"a":"unwanted"}')
    front.cluster, call, replies = front.local.cluster, front.local.cluster.call, []
    monkeypatch.setattr(front.cluster, "call", noted)
    monkeypatch.setattr(device_lists, "_is_in_history", AsyncMock(return_value=True))
    await device_lists.changes_between(front, ADA, Token(), Token())
    assert replies and "unwanted" not in str(replies)


@pytest.fixture
async def tree(front):
    """A space of five spaces, each of which has a link of 50 kB."""

    async def space_of(room_ids, note=""):
        space = await create_room(front, ADA, NewRoom(creation_content={"type": "m.space"}))
        for order, room_id in enumerate(room_ids):
            link = json.dumps({"via": ["cairn.test"], "order": str(order), "note": note})
            await front.call(send_state, space, ADA, "m.space.child", room_id, link.encode())
        return space

    front.cluster = front.local.cluster
    children = [await space_of(["!gone:cairn.test"], "x" * 50_000) for _ in range(5)]
    return [await space_of(children), *children]


async def test_a_party_fills_few_pages_of_spaces_at_once(front, tree, monkeypatch):
    def ask():
        return Walks(front).page(ADA, tree[0], 5, False, Stop(0, ""), 100)

    assert await most_at_once(front, monkeypatch, describe_room, ask, 4) == 4


@pytest.mark.parametrize("is_marked", [False, True])
async def test_a_page_of_spaces_is_bounded_and_the_next_goes_on(
    front, tree, monkeypatch, is_marked
):
    monkeypatch.setattr(spaces, "PAGE_BYTES", 75_000, raising=False)
    pages, stop = [], Stop(0, "")
    while stop:
        start = stop if is_marked else Stop(stop.count, "")
        rooms, stop = await Walks(front).page(ADA, tree[0], 1, False, start, 100)
        assert all(isinstance(link, Raw) for room in rooms for link in room.children_state)
        pages.append([room.room_id for room in rooms])
    assert pages == [tree[:3], tree[3:5], tree[5:]]


async def test_so_is_an_answer_to_a_peer(front, tree, monkeypatch):
    monkeypatch.setattr(spaces, "PAGE_BYTES", 125_000, raising=False)
    monkeypatch.setattr(spaces, "_peer_may_see", AsyncMock(return_value=True))
    answer = await spaces.describe_for_peer(front, "far.test", tree[0], False)
    assert [child.room_id for child in answer["children"]] == tree[1:3]
    assert (len(answer["room"].children_state), answer["inaccessible_children"]) == (5, [])
