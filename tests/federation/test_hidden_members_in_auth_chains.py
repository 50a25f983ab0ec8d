"""An auth chain hides earlier names as history does, and keeps all that authorises an event."""

import json
from functools import partial
from urllib.parse import quote

import pytest

from cairn.rooms.serving import reading
from cairn.rooms.serving.reading import has_hidden_history, read_bodies, read_cited_bodies
from tests.federation.scenes import text
from tests.rigs.basics import until
from tests.rigs.local import LocalCluster
from tests.rigs.members import Member
from tests.rooms.room_rig import ADA, Branch, new_room, receive

MEMBER, VISIBILITY = "m.room.member", "m.room.history_visibility"


async def rename(user, room_id, name):
    path = "rooms", room_id, "state", MEMBER, user.user_id
    body = {"membership": "join", "displayname": name}
    return (await user.call("PUT", *path, body=body))["event_id"]


@pytest.mark.parametrize("omit_members", [False, True])
@pytest.mark.parametrize("setting", ["joined", "shared"])
async def test_a_name_from_before_a_join(cairn, peers, new_user, setting, omit_members):
    alice, peer = await new_user(cairn), await peers.add_server()
    state = {"type": VISIBILITY, "content": {"history_visibility": setting}}
    room_id = await alice.create_room(initial_state=[state])
    await rename(alice, room_id, "Unseen")
    await rename(alice, room_id, "Current at the join")
    await alice.set_state(room_id, VISIBILITY, {"history_visibility": "shared"})
    link, answers = peers.link(peer), []
    request = link.request

    async def noting(*asked, **options):
        answers.append(await request(*asked, **options))
        return answers[-1]

    link.request = noting
    await link.join(room_id, peer.user("bob"), omit_members=omit_members)
    welcome = json.dumps([answer.ok() for answer in answers])
    assert "Current at the join" in welcome
    assert ("Unseen" in welcome) == (setting == "shared")

    await alice.set_state(room_id, VISIBILITY, {"history_visibility": setting})
    await rename(alice, room_id, "Seen")
    await rename(alice, room_id, "Alice")
    last, room = quote(await alice.send(room_id, text("hello"))), quote(room_id)
    for path in f"/v1/event_auth/{room}/{last}", f"/v1/state/{room}?event_id={last}":
        chain = json.dumps((await link.request("GET", path)).ok()["auth_chain"])
        assert "Seen" in chain
        assert ("Unseen" in chain) == (setting == "shared")


def test_other_servers_join_by_such_a_chain(world):
    home, others = world.cairn(), [world.synapse(), world.cairn()]
    world.start()
    alice, carol = Member(home), Member(home, "carol")
    setting = {"type": VISIBILITY, "content": {"history_visibility": "joined"}}
    room = alice.room("private_chat", initial_state=[setting])
    alice.do(room, "invite", carol.id)
    carol.join(room)
    for name in "Unseen", "Current":
        for member in alice, carol:
            member.put_state(room, MEMBER, {"membership": "join", "displayname": name}, member.id)
    for server in others:
        alice.do(room, "invite", (bob := Member(server, "bob")).id)
        bob.join(room, home)
        joined = bob.ok("GET", f"/rooms/{quote(room)}/joined_members")["joined"]
        assert [joined[each.id]["display_name"] for each in (alice, carol)] == ["Current"] * 2
        for sender, reader in (carol, bob), (bob, carol):
            said = sender.say(room)
            assert until(partial(reader.sees, room, said), 90)


def private_room(shard, version="11"):
    with (room := new_room(shard, version)).writing():
        assert not has_hidden_history(shard, room.room_id)
        room.send(ADA, VISIBILITY, {"history_visibility": "joined"}, "")
    return room


async def test_what_authorises_or_concerns_the_asker_stays_whole(tmp_path):
    """In version 8 a redaction takes the level for inviting, and a restricted join's proof."""
    ben, cy, bob = "@ben:c.test", "@cy:cairn.test", "@bob:b.test"
    join = {"membership": "join"}
    whole = {
        "replaced levels": (ADA, "m.room.power_levels", {"users": {ADA: 100}, "invite": 50}, ""),
        "a revoked invite's key": (ADA, "m.room.third_party_invite", {"public_key": "k"}, "t"),
        "a current member": (ADA, MEMBER, join | {"displayname": "Ada"}, ADA),
        "a replaced proof": (cy, MEMBER, join | {"join_authorised_via_users_server": ADA}, cy),
        "the asker's invite": (ADA, MEMBER, {"membership": "invite", "is_direct": True}, bob),
    }
    hidden = {"a replaced name": (ben, MEMBER, join | {"displayname": "Ben"}, ben)}

    def served_whole(shard):
        line = Branch(room := private_room(shard, "8"))
        events = {name: line.event(*parts) for name, parts in (whole | hidden).items()}
        later = [
            line.event(ADA, "m.room.power_levels", {"users": {ADA: 100}}, ""),
            line.event(ADA, "m.room.third_party_invite", {}, "t"),
            *map(line.member, (ben, cy, bob)),
        ]
        numbers = [outcome.number for outcome in receive(room, *events.values(), *later)]
        bodies = dict(read_cited_bodies(shard, room.room_id, numbers[: len(events)], "b.test"))
        return {name for name, event in events.items() if bodies[event.event_id] == event.json}

    async with LocalCluster(tmp_path, shards=1) as local:
        assert await local.on_shard(0, served_whole) == whole.keys()


@pytest.mark.parametrize("opening", ["join", "invite", "invite, revoked", "shared", "none"])
async def test_a_name_is_whole_if_it_is_in_the_state_at_any_event_that_the_asker_may_see(
    tmp_path, opening
):
    ben, bob = "@ben:c.test", "@bob:b.test"

    def is_whole(shard):
        line = Branch(room := private_room(shard))

        def show(setting):
            return line.event(ADA, VISIBILITY, {"history_visibility": setting}, "")

        events = [show("invited"), named := line.member(ben, displayname="Ben")]
        if opening == "join":
            events.append(line.member(bob))
        elif opening == "shared":
            events += show("shared"), show("joined")
        elif opening != "none":
            events.append(line.member(bob, "invite", ADA))
            events += [line.member(bob, "leave", ADA)] if "revoked" in opening else []
        receive(room, *events, line.member(ben, displayname="Benjamin"), line.member(bob))
        number = room.events.require(named.event_id)
        [(_, cited)] = read_cited_bodies(shard, room.room_id, [number], "b.test")
        [single] = reading.read_event(shard, 0, "b.test", named.event_id)[0].events
        return {cited == named.json, single.json == named.json}

    async with LocalCluster(tmp_path, shards=1) as local:
        assert await local.on_shard(0, is_whole) == {opening != "none"}


async def test_a_page_of_hidden_members_does_not_search_the_state_of_each(tmp_path, monkeypatch):
    """Dee has left, so only a search finds that her server saw the second half."""
    users, dee, searched = [f"@u{n}:c.test" for n in range(200)], "@dee:b.test", []
    monkeypatch.setattr("cairn.rooms.serving.viewer.MAX_MEMBERS_SEARCHED", 300)

    def names_served(shard):
        line = Branch(room := private_room(shard))

        def named(users):
            return [line.event(u, MEMBER, {"membership": "join", "reason": u}, u) for u in users]

        first = [*named(users[:100]), *map(line.member, [*users[:100], dee]), *named(users[100:])]
        later = [line.member(dee, "leave"), *map(line.member, users)]
        numbers = [outcome.number for outcome in receive(room, *first, *later)][: len(first)]
        state_items = type(room).state_items

        def counting(*asked, **options):
            for item in state_items(*asked, **options):
                searched.append(item)
                yield item

        monkeypatch.setattr(type(room), "state_items", counting)
        bodies = read_bodies(shard, room.room_id, numbers, "b.test")
        return [json.loads(body)["content"].get("reason") for _, body in bodies]

    async with LocalCluster(tmp_path, shards=1) as local:
        assert await local.on_shard(0, names_served) == [None] * 201 + users[100:]
    assert len(searched) <= 300 + len(users) + 2
