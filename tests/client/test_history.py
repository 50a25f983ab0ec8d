import time

import pytest

from tests.client.readers import COMPACTED, SLIDING, bodies, keys, room_filter, section, timeline

GAPS = "coop.kettleworth.gaps"


def visibility(setting):
    return [{"type": "m.room.history_visibility", "content": {"history_visibility": setting}}]


async def test_pages_meet_exactly_in_both_directions(ada):
    room = await ada.create_room()
    await ada.say(room, *"abcdefg")
    whole = [event["event_id"] for event in await ada.history(room)]
    for direction, expected in (("f", whole), ("b", whole[::-1])):
        seen, token = [], None
        while "end" in (
            page := (await ada.read(room, "messages", dir=direction, limit=3, from_=token)).ok()
        ):
            seen, token = seen + [event["event_id"] for event in page["chunk"]], page["end"]
        assert seen + page["chunk"] == expected


@pytest.mark.parametrize(
    ("setting", "expected"),
    [
        ("world_readable", ["before", "invited", "joined", "after"]),
        ("shared", ["before", "invited", "joined"]),
        ("invited", ["invited", "joined"]),
        ("joined", ["joined"]),
    ],
)
async def test_history_visibility(ada, bob, eve, setting, expected):
    room = await ada.create_room(initial_state=visibility(setting))
    ids = await ada.say(room, "before")
    await ada.invite(room, bob.user_id)
    ids += await ada.say(room, "invited")
    await bob.join(room)
    ids += await ada.say(room, "joined")
    assert bodies(timeline(await bob.now(), room)) == [b for b in expected if b != "after"]
    await bob.act(room, "leave")
    ids += await ada.say(room, "after")
    assert bodies(await bob.history(room)) == expected
    found = [await bob.read(room, "event", event_id) for event_id in ids]
    assert bodies([reply.json() for reply in found if reply.status == 200]) == expected
    outsider = [await eve.read(room, part) for part in ("messages", "state", "members")]
    assert {reply.status for reply in outsider} == {200 if setting == "world_readable" else 403}


async def test_context_surrounds_an_event(ada):
    room = await ada.create_room()
    ids = await ada.say(room, *"abcdefg")
    found = (await ada.read(room, "context", ids[3], limit=4)).ok()
    assert bodies(found["events_before"]) == ["c", "b"]
    assert bodies(found["events_after"]) == ["e", "f"]
    assert ("m.room.create", "") in keys(found["state"])
    before = await ada.read(room, "messages", dir="b", from_=found["start"])
    after = await ada.read(room, "messages", dir="f", from_=found["end"])
    assert (bodies(before.ok()["chunk"]), bodies(after.ok()["chunk"])) == (["a"], ["g"])
    alone = (await ada.read(room, "context", ids[3], limit=0)).ok()
    assert alone["events_before"] == alone["events_after"] == []


async def test_a_former_member_reads_the_state_that_they_left(ada, bob, eve):
    room = await ada.create_room(topic="old")
    await bob.join(room)
    await ada.now()
    await bob.act(room, "leave")
    await eve.join(room)
    await ada.set_state(room, "m.room.topic", {"topic": "new"})

    async def members(reader, **query):
        return {key for _, key in keys((await reader.read(room, "members", **query)).ok()["chunk"])}

    assert (await bob.read(room, "state", "m.room.topic")).ok()["topic"] == "old"
    assert (await ada.read(room, "state", "m.room.topic", "")).ok() == {"topic": "new"}
    assert (await ada.read(room, "state", "m.room.name")).status == 404
    assert await members(bob) == await members(ada, at=ada.since) == {ada.user_id, bob.user_id}
    assert await members(ada, not_membership="leave") == {ada.user_id, eve.user_id}
    assert set((await ada.read(room, "joined_members")).ok()["joined"]) == {
        ada.user_id,
        eve.user_id,
    }
    assert (await bob.read(room, "joined_members")).status == 403
    assert await bob.call("GET", "joined_rooms") == {"joined_rooms": []}


async def test_a_declined_invite_shows_a_former_member_no_later_state(ada, bob):
    room = await ada.create_room(topic="old")
    await bob.join(room)
    await bob.act(room, "leave")
    await ada.set_state(room, "m.room.topic", {"topic": "new"})
    await ada.act(room, "invite", user_id=bob.user_id)
    await bob.act(room, "leave")
    declined = (await ada.read(room, "state", "m.room.member", bob.user_id, format="event")).ok()
    state = (await bob.read(room, "context", declined["event_id"])).ok()["state"]
    assert [e["content"]["topic"] for e in state if e["type"] == "m.room.topic"] == ["old"]


async def test_jumping_to_a_date(ada):
    room = await ada.create_room()
    times = {}
    for event_id in await ada.say(room, *"abc"):
        times[event_id] = (await ada.read(room, "event", event_id)).ok()["origin_server_ts"]
    path = f"/_matrix/client/v1/rooms/{room}/timestamp_to_event"
    for ts in times.values():
        for direction in "bf":
            found = (await ada.ask("GET", path, ts=ts, dir=direction)).ok()
            assert found["origin_server_ts"] == ts
    soon = int(time.time() * 1000) + 60_000
    assert (await ada.ask("GET", path, ts=soon, dir="b")).ok()["event_id"] == list(times)[-1]
    assert (await ada.ask("GET", path, ts=soon, dir="f")).status == 404
    assert (await ada.ask("GET", path, ts=1, dir="b")).status == 404


async def test_compacted_history_is_never_silently_absent(start_cairn, enrol):
    server = start_cairn(settings={"history.min_age": "0s"})
    ada, bob, eve = [await enrol(server, name) for name in ("ada", "bob", "eve")]
    room = await ada.create_room(initial_state=visibility("joined"))
    await ada.now()
    ids = await ada.say(room, *map(str, range(40)))
    await bob.join(room)
    await ada.say(room, "x", "y")
    server.run("compact", "--room", room, "--keep-newest", "3")

    for part, status in ("event", 404), ("context", 200):
        gone = await ada.read(room, part, ids[0])
        assert (gone.status, gone.json()[COMPACTED]["event_id"]) == (status, ids[0])
        assert server.server_name in gone.json()[COMPACTED]["signatures"]
        never = await ada.read(room, part, "$" + "A" * 43)
        assert (never.status, COMPACTED in never.json()) == (404, False)
        for stranger in (bob, eve):
            assert COMPACTED not in (await stranger.read(room, part, ids[0])).json()

    page = (await ada.read(room, "messages", dir="b", limit=50)).ok()
    assert "end" not in page
    assert page[GAPS] == [{"reason": "compacted", "checkpoint": 1}]
    assert page[COMPACTED]["checkpoint"]["number"] == 1
    assert bodies(page["chunk"])[:2] == ["y", "x"]
    assert page["chunk"][-1]["content"]["msgtype"] == "m.notice"
    assert COMPACTED in (await ada.read(room, "messages", dir="f")).ok()

    ada.close()
    for reader in (bob, ada):
        found = section(await reader.now(room_filter(timeline={"limit": 100})), room)
        events = found["timeline"]["events"]
        assert bodies(events)[-2:] == ["x", "y"]
        if "0" not in bodies(events):
            assert found["timeline"]["limited"]
            assert COMPACTED in found["timeline"]


async def test_a_room_with_nothing_after_its_cut_shows_the_gap(cairn, ada):
    room = await ada.create_room()
    await ada.say(room, *"abc")
    cairn.run("compact", "--room", room, "--keep-newest", "0")
    found = section(await ada.now(), room)["timeline"]
    body = {"room_subscriptions": {room: {"timeline_limit": 5}}}
    slid = (await ada.ask("POST", SLIDING, body)).ok()["rooms"][room]
    for events in (found["events"], slid["timeline"]):
        assert [event["unsigned"] for event in events] == [
            {"coop.kettleworth.gap": {"reason": "compacted", "checkpoint": 1}}
        ]
    assert found["limited"]
    assert section(await ada.now(), room) is None
