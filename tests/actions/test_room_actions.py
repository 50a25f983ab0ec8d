import asyncio
import secrets
from urllib.parse import quote

import pytest

HELLO = {"msgtype": "m.text", "body": "hello"}


async def outcome(client, method, *segments, body=None):
    path = "".join(f"/{quote(segment, safe='')}" for segment in segments)
    response = await client.request(method, path, body)
    return response.status, response.json().get("errcode")


@pytest.mark.parametrize("version", [str(number) for number in range(1, 13)])
async def test_a_room_of_every_version_can_be_made_joined_and_spoken_in(users, version):
    ada, bob, _ = users
    room = await ada.create_room(room_version=version, name="Tea", topic="Leaves")
    await bob.join(room)
    event_id = await bob.send(room, HELLO)
    assert (await ada.call("GET", "rooms", room, "event", event_id))["content"] == HELLO
    assert await bob.call("GET", "rooms", room, "state", "m.room.name", "") == {"name": "Tea"}


async def test_one_transaction_makes_one_event(users):
    ada = users[0]
    room = await ada.create_room()
    sent = await asyncio.gather(*[ada.send(room, HELLO, transaction_id="t") for _ in range(10)])
    assert len(set(sent)) == 1
    assert await ada.send(await ada.create_room(), HELLO, transaction_id="t") != sent[0]


async def test_like_rooms_made_at_once_are_distinct(users):
    assert len(set(await asyncio.gather(*[users[0].create_room() for _ in range(20)]))) == 20


@pytest.mark.parametrize(
    "wish",
    [
        {"room_version": "99"},
        {"room_alias_name": "a b"},
        {"invite": ["nobody"]},
        {"initial_state": [{"type": "m.room.name", "content": {"name": 1.5}}]},
        {"room_version": "10", "power_level_content_override": {"users": {}}},
        {"creation_content": {"additional_creators": "x"}},
    ],
)
async def test_a_bad_creation_leaves_no_room(users, wish):
    assert (await outcome(users[0], "POST", "createRoom", body=wish))[0] == 400
    assert await users[0].call("GET", "joined_rooms") == {"joined_rooms": []}


async def test_bad_content_is_refused_and_the_room_goes_on(users):
    ada, bob, _ = users
    room = await ada.create_room()
    path = ("rooms", room, "send", "m.room.message", "1")
    assert await outcome(ada, "PUT", *path, body=HELLO | {"n": 0.5}) == (400, "M_BAD_JSON")
    assert await outcome(ada, "PUT", *path, body=HELLO | {"n": "x" * 70_000}) == (
        413,
        "M_TOO_LARGE",
    )
    assert await outcome(bob, "PUT", *path, body=HELLO) == (403, "M_FORBIDDEN")
    assert await outcome(ada, "PUT", *path, body=HELLO) == (200, None)


async def test_invite_kick_ban_and_unban(users):
    ada, bob, _ = users
    room = await ada.create_room(preset="private_chat")
    target = {"user_id": bob.user_id}

    async def status(client, action, body):
        return (await outcome(client, "POST", "rooms", room, action, body=body))[0]

    steps = [
        (bob, "join", {}, 403),
        (ada, "kick", target, 403),
        (ada, "invite", target, 200),
        (bob, "join", {}, 200),
        (ada, "unban", target, 403),
        (bob, "ban", {"user_id": ada.user_id}, 403),
        (ada, "ban", target, 200),
        (ada, "invite", target, 403),
        (ada, "kick", target, 403),
        (ada, "unban", target, 200),
        (ada, "invite", target, 200),
        (bob, "leave", {}, 200),
        (bob, "join", {}, 403),
    ]
    assert [await status(*step[:3]) for step in steps] == [step[3] for step in steps]


async def test_only_the_sender_or_a_moderator_redacts(users):
    ada, bob, eve = users
    room = await ada.create_room()
    await bob.join(room)
    await eve.join(room)
    event_id = await bob.send(room, HELLO)
    assert (await outcome(eve, "PUT", "rooms", room, "redact", event_id, "1", body={}))[0] == 403
    await ada.call("PUT", "rooms", room, "redact", event_id, "1", body={"reason": "off topic"})
    assert (await eve.call("GET", "rooms", room, "event", event_id))["content"] == {}


async def test_a_restricted_room_admits_a_space_s_members_and_shows_in_it(users, cairn, ask):
    ada, bob, _ = users
    space = await ada.create_room(creation_content={"type": "m.space"})
    rule = {"join_rule": "restricted", "allow": [{"type": "m.room_membership", "room_id": space}]}
    room = await ada.create_room(initial_state=[{"type": "m.room.join_rules", "content": rule}])
    await ada.set_state(space, "m.space.child", {"via": [cairn.server_name]}, room)

    async def rooms_shown():
        path = f"/_matrix/client/v1/rooms/{quote(space)}/hierarchy"
        page = await ask(bob.access_token, path)
        return [shown["room_id"] for shown in page.ok()["rooms"]]

    assert (await outcome(bob, "POST", "join", room, body={}))[0] == 403
    assert await rooms_shown() == [space]
    await bob.join(space)
    assert await rooms_shown() == [space, room]
    assert await bob.join(room) == room


async def test_aliases_and_the_directory(users, cairn):
    ada, bob, _ = users
    name = secrets.token_hex(6)
    alias = f"#{name}:{cairn.server_name}"
    room = await ada.create_room(room_alias_name=name, visibility="public")
    taken = await outcome(bob, "POST", "createRoom", body={"room_alias_name": name})
    assert taken == (400, "M_ROOM_IN_USE")
    assert await bob.join(alias) == room
    found = await bob.call("POST", "publicRooms", body={"filter": {"generic_search_term": name}})
    assert [(r["room_id"], r["num_joined_members"]) for r in found["chunk"]] == [(room, 2)]
    assert (await outcome(bob, "DELETE", "directory", "room", alias))[0] == 403
    await ada.call("DELETE", "directory", "room", alias)
    assert await ada.call("GET", "rooms", room, "aliases") == {"aliases": []}
    assert await ada.call("GET", "rooms", room, "state", "m.room.canonical_alias", "") == {}


async def test_the_directory_follows_its_rooms_in_order_of_size(users):
    ada, bob, eve = users
    name = secrets.token_hex(6)
    rooms = sorted([await ada.create_room(name=name, visibility="public") for _ in range(5)])

    async def listed():
        body = {"limit": 2, "filter": {"generic_search_term": name.upper()}}
        pages = [await bob.call("POST", "publicRooms", body=body)]
        while since := pages[-1].get("next_batch"):
            pages.append(await bob.call("POST", "publicRooms", body={**body, "since": since}))
        return [rooms.index(room["room_id"]) for page in pages for room in page["chunk"]]

    assert await listed() == [0, 1, 2, 3, 4]
    for user, number in ((bob, 4), (eve, 4), (eve, 2)):
        await user.join(rooms[number])
    assert await listed() == [4, 2, 0, 1, 3]
    await ada.set_state(rooms[0], "m.room.name", {"name": "Something else"})
    await ada.call("PUT", "directory", "list", "room", rooms[2], body={"visibility": "private"})
    await ada.call("POST", "rooms", rooms[3], "leave", body={})
    assert await listed() == [4, 1]
    await ada.call("PUT", "directory", "list", "room", rooms[2], body={"visibility": "public"})
    assert await listed() == [4, 2, 1]


@pytest.mark.parametrize(("old", "new"), [("9", "12"), ("12", "10"), ("12", "12")])
async def test_an_upgrade_carries_settings_bans_and_aliases(users, old, new):
    ada, bob, eve = users
    room = await ada.create_room(room_version=old, name="Tea", room_alias_name=secrets.token_hex(6))
    alias = (await ada.call("GET", "rooms", room, "aliases"))["aliases"][0]
    await bob.join(room)
    await ada.call("POST", "rooms", room, "ban", body={"user_id": eve.user_id})
    wish = {"new_version": new}
    assert (await outcome(bob, "POST", "rooms", room, "upgrade", body=wish))[0] == 403
    replacement = (await ada.call("POST", "rooms", room, "upgrade", body=wish))["replacement_room"]
    assert await bob.join(alias) == replacement
    assert (await outcome(eve, "POST", "join", replacement, body={}))[0] == 403
    assert await bob.call("GET", "rooms", replacement, "state", "m.room.name") == {"name": "Tea"}
    assert (await outcome(bob, "PUT", "rooms", room, "send", "x", "1", body={}))[0] == 403
