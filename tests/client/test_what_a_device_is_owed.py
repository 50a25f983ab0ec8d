"""What changes between two requests, or is odd in one, costs a device none of its answer."""

import pytest

from tests.client.test_answers_past_limits import pair
from tests.client.test_sliding_sync import Connection, window
from tests.known_bugs.steps import edit, gateway_for, in_thread, redact
from tests.moderation.moderating import newcomer
from tests.rigs.basics import q, until
from tests.rigs.members import section

SHORT = {"room": {"timeline": {"limit": 3}}}


def test_a_malformed_user_id_costs_nobody_else_their_keys(cairn):
    member, odd = newcomer(cairn), f"@b\0b:{cairn.server_name}"
    member.ok("POST", "/keys/upload", {"one_time_keys": {"curve25519:a": "key"}})
    found = member.ok("POST", "/keys/query", {"device_keys": {odd: [], member.id: []}})
    assert list(found["device_keys"]) == [member.id]
    wanted = {user_id: {member.device: "curve25519"} for user_id in (odd, member.id)}
    claimed = member.ok("POST", "/keys/claim", {"one_time_keys": wanted})["one_time_keys"]
    assert claimed == {member.id: {member.device: {"curve25519:a": "key"}}}
    messages = {user_id: {member.device: {"n": 1}} for user_id in (odd, member.id)}
    member.ok("PUT", "/sendToDevice/m.room_key/1", {"messages": messages})
    assert [each["content"] for each in member.sync()["to_device"]["events"]] == [{"n": 1}]


@pytest.mark.parametrize("has_the_room", [True, False])
def test_a_device_hears_that_what_it_sent_in_a_gap_was_redacted(cairn, has_the_room):
    host, member = newcomer(cairn), newcomer(cairn)
    member.sync()
    redact(host, room := host.room(), host.say(room))
    member.join(room)
    if has_the_room:
        member.sync()
    said = [host.say(room), member.say(room)]
    for each in said:
        redact(host, room, each)
    for _ in range(4):
        host.say(room)
    events = section(member.sync(filter=SHORT), "join", room)["timeline"]["events"]
    assert [e["content"]["redacts"] for e in events if e["type"] == "m.room.redaction"] == said


async def test_a_list_of_invites_hears_which_was_withdrawn(ada, bob):
    room = await ada.create_room()
    await ada.act(room, "invite", user_id=bob.user_id)
    lists = window(9, filters={"is_invite": True})
    connection = Connection(bob, lists=lists)
    assert "invite_state" in (await connection.next())["rooms"][room]
    await ada.act(room, "kick", user_id=bob.user_id)
    assert "'leave'" in str((await connection.next())["rooms"][room])
    assert not (await Connection(bob, lists=lists).next())["rooms"]


@pytest.mark.parametrize("removed", [0, 2])
def test_a_space_that_is_walked_again_skips_no_room(cairn, removed):
    member = newcomer(cairn)
    space = member.room(creation_content={"type": "m.space"})
    for order, room in enumerate(rooms := [member.room() for _ in range(5)]):
        link = {"via": [cairn.server_name], "order": str(order)}
        member.put_state(space, "m.space.child", link, room)
    path = f"/_matrix/client/v1/rooms/{q(space)}/hierarchy?limit=4"
    path += "&from=" + member.ok("GET", path)["next_batch"]
    member.put_state(space, "m.space.child", {}, rooms[removed])
    # A paused walk serves one request, so at least one of these walks again.
    pages = [member.answered("GET", path)[1] for _ in range(2)]
    got = [page.get("errcode") or [each["room_id"] for each in page["rooms"]] for page in pages]
    assert got == [rooms[3:]] * 2


def test_a_limited_timeline_has_its_bundles(cairn):
    (writer, reader, room), bundles = pair(cairn), []
    while len(bundles) < 5:
        root = [writer.say(room) for _ in range(4)][-1]
        writer.say(room, **in_thread(root))
        writer.say(room, **edit(root, "corrected"))
        news = section(reader.sync(30_000, filter=SHORT), "join", room) or {}
        for first in news.get("timeline", {}).get("events", [])[:1]:
            if first["event_id"] == root:  # Or else the edit had yet to reach the front.
                bundles.append(sorted(first["unsigned"].get("m.relations", {})))
    assert bundles == [["m.replace", "m.thread"]] * 5


def test_an_invite_is_not_pushed_again_for_a_new_preview(world):
    home = world.cairn(shards=1)
    world.start()
    host, guest = newcomer(home), newcomer(home)
    gateway = gateway_for(world, guest)
    topic = host.put_state(room := host.room("private_chat"), "m.room.topic", {"topic": "typo"})
    host.do(room, "invite", guest.id)
    assert until(lambda: gateway.event_ids, 60)
    redact(host, room, topic)
    assert until(lambda: "typo" not in str(guest.sync(fresh=True)), 60)
    host.room("private_chat", invite=[guest.id])
    assert until(lambda: len(set(gateway.event_ids)) == 2, 60)
    assert len(gateway.event_ids) == 2


async def test_a_declined_invite_gives_its_place_in_a_list_to_the_next(ada, bob):
    rooms = {await ada.create_room(invite=[bob.user_id]) for _ in range(2)}
    connection = Connection(bob, lists=window(0, filters={"is_invite": True}))
    [first] = (await connection.next())["rooms"]
    await bob.act(first, "leave")
    reply = await connection.next()
    assert (set(reply["rooms"]), reply["lists"]) == (rooms, {"all": {"count": 1}})


@pytest.mark.parametrize(("changed", "order"), [(5, "0"), (2, "9")])
def test_a_space_goes_on_when_the_last_room_of_a_page_has_moved_down(cairn, changed, order):
    member = newcomer(cairn)
    space, link = member.room(creation_content={"type": "m.space"}), {"via": [cairn.server_name]}
    rooms = [member.room() for _ in range(6)]
    for place, room in enumerate(rooms[:5], 1):
        member.put_state(space, "m.space.child", link | {"order": str(place)}, room)
    path = f"/_matrix/client/v1/rooms/{q(space)}/hierarchy?limit=4"
    path += "&from=" + member.ok("GET", path)["next_batch"]
    member.put_state(space, "m.space.child", link | {"order": order}, rooms[changed])
    for _ in range(2):
        assert {each["room_id"] for each in member.ok("GET", path)["rooms"]} >= set(rooms[3:5])


@pytest.mark.parametrize(
    "path",
    ["/rooms/{}/event/{}", "/rooms/{}/context/{}", "/rooms/{}/messages?dir=b", "/notifications"],
)
def test_a_device_hears_that_what_it_fetched_in_a_gap_was_redacted(cairn, path):
    writer, reader, room = pair(cairn)
    reader.sync()
    said = writer.say(room)
    assert said in str(reader.ok("GET", path.format(q(room), q(said))))
    redact(writer, room, said)
    for _ in range(4):
        writer.say(room)
    assert said in str(reader.sync(filter={"room": {"timeline": {"limit": 2}}}))


def test_a_room_that_moves_into_an_earlier_page_of_a_space_is_on_the_next(cairn):
    member = newcomer(cairn)
    space, link = member.room(creation_content={"type": "m.space"}), {"via": [cairn.server_name]}
    for order in "123":
        member.put_state(space, "m.space.child", link | {"order": order}, room := member.room())
    path = f"/_matrix/client/v1/rooms/{q(space)}/hierarchy?limit=3"
    path += "&from=" + member.ok("GET", path)["next_batch"]
    member.put_state(space, "m.space.child", link | {"order": "0"}, room)
    for _ in range(2):  # A paused walk serves only one of these.
        assert [each["room_id"] for each in member.ok("GET", path)["rooms"]] == [room]


@pytest.mark.parametrize("kind", ["m.thread", "m.replace"])
def test_a_device_hears_that_what_it_saw_only_in_a_bundle_was_redacted(cairn, kind):
    writer, reader, room = pair(cairn)
    short = {"room": {"timeline": {"limit": 2}}}
    root, *_ = [writer.say(room) for _ in range(5)]
    back = section(reader.sync(filter=short), "join", room)["timeline"]["prev_batch"]
    relation = {"m.relates_to": {"rel_type": kind, "event_id": root}}
    bundled = writer.say(room, **relation, **{"m.new_content": {"body": "New"}})
    # With a filter of its own, so that no page which was read ahead can answer.
    page = f"/rooms/{q(room)}/messages?dir=b&limit=20&from={q(back)}"
    assert bundled in str(reader.ok("GET", page + "&filter=" + q('{"not_types":["other"]}')))
    redact(writer, room, bundled)
    for _ in range(4):
        writer.say(room)
    assert bundled in str(reader.sync(filter=short))


@pytest.mark.parametrize("visibility", ["shared", "joined"])
def test_a_device_hears_of_the_redaction_of_all_that_it_could_have_read(cairn, visibility):
    """It may have been pushed the text, or have read it on another connection."""
    writer, reader, room = pair(cairn)
    writer.put_state(room, "m.room.history_visibility", {"history_visibility": visibility})
    reader.sync()
    inside = writer.say(room)
    reader.ok("POST", f"/rooms/{q(room)}/leave", {})
    outside = writer.say(room)
    writer.ok("POST", f"/rooms/{q(room)}/invite", {"user_id": reader.id})
    reader.join(room)
    for each in (inside, outside):
        redact(writer, room, each)
    for _ in range(4):
        writer.say(room)
    told = str(reader.sync(filter=SHORT))
    assert inside in told
    assert (outside in told) == (visibility == "shared")
