"""Hidden state is not served whole, and `m.room.aliases` is no way into an old room."""

import json
from urllib.parse import quote

from cairn.federation.judge.shard import judging
from cairn.rooms.serving.reading import read_bodies
from cairn.rooms.views.news import Viewer
from cairn.rooms.views.sight import Sight
from tests.federation.scenes import text
from tests.rigs.local import LocalCluster
from tests.rooms.room_rig import ADA, Branch, new_room, receive

ALIASES = "m.room.aliases"


async def test_state_that_was_replaced_before_a_server_joined_comes_redacted(
    cairn, peers, new_user
):
    alice = await new_user(cairn)
    setting = {"type": "m.room.history_visibility", "content": {"history_visibility": "joined"}}
    room_id = await alice.create_room(initial_state=[setting], name="Kiln")
    await alice.set_state(room_id, "m.room.topic", {"topic": "SECRET"})
    old = await alice.send(room_id, text("hidden"))
    await alice.set_state(room_id, "m.room.topic", {"topic": "welcome"})
    peer = await peers.add_server()
    link = peers.link(peer)
    await link.join(room_id, peer.user("bob"))

    path = f"/v1/state/{quote(room_id)}?event_id={quote(old)}"
    pdus = {pdu["type"]: pdu for pdu in (await link.request("GET", path)).ok()["pdus"]}
    assert "SECRET" not in json.dumps(pdus)
    assert pdus["m.room.topic"]["content"] == {}
    assert pdus["m.room.name"]["content"] == {"name": "Kiln"}
    assert "invite" in pdus["m.room.power_levels"]["content"]


async def test_a_hidden_state_has_whole_what_its_reader_will_need_or_judge_by(tmp_path):
    """In version 8 a redaction takes the level for inviting, and a restricted join's proof."""
    ben, cy = "@ben:cairn.test", "@cy:cairn.test"
    join = {"membership": "join"}
    whole = {
        "replaced levels": ("m.room.power_levels", {"users": {ADA: 100}, "invite": 50}, ""),
        "a replaced ACL": ("m.room.server_acl", {"allow": ["*"]}, ""),
        "a current member": ("m.room.member", join | {"displayname": "Ada"}, ADA),
        "a replaced proof": ("m.room.member", join | {"join_authorised_via_users_server": ADA}, cy),
    }
    hidden = {
        "a replaced name": ("m.room.member", join | {"displayname": "Ben"}, ben),
        "a revoked invite": ("m.room.third_party_invite", {"display_name": "b@mail.test"}, "t"),
    }

    def served_whole(shard):
        with (room := new_room(shard, "8")).writing():
            room.send(ADA, "m.room.history_visibility", {"history_visibility": "joined"}, "")
        line, events = Branch(room), {}
        for name, (kind, content, key) in (whole | hidden).items():
            events[name] = line.event(key if key.startswith("@") else ADA, kind, content, key)
        later = [
            line.event(ADA, "m.room.power_levels", {"users": {ADA: 100}}, ""),
            line.event(ADA, "m.room.server_acl", {"allow": ["*"], "deny": []}, ""),
            line.event(ADA, "m.room.third_party_invite", {}, "t"),
            *map(line.member, (ben, cy, "@bob:b.test")),
        ]
        numbers = [outcome.number for outcome in receive(room, *events.values(), *later)]
        bodies = dict(read_bodies(shard, room.room_id, numbers[: len(events)], "b.test"))
        return {name for name, event in events.items() if bodies[event.event_id] == event.json}

    async with LocalCluster(tmp_path, shards=1) as local:
        assert await local.on_shard(0, served_whole) == whole.keys()


async def test_a_local_outsider_cannot_set_aliases(cairn, new_user):
    alice, mallory = await new_user(cairn), await new_user(cairn)
    room_id = await alice.create_room(room_version="5")
    path = f"/rooms/{quote(room_id)}/state/{ALIASES}/{cairn.server_name}"
    assert (await mallory.request("PUT", path, {"aliases": []})).status == 403
    assert (await alice.request("PUT", path, {"aliases": []})).status == 200


async def test_a_remote_outsiders_aliases_are_in_no_timeline_and_within_a_quota(
    tmp_path, monkeypatch
):
    def set_aliases(shard):
        room = new_room(shard, "5")
        branch, outcomes = Branch(room), []
        for has_space in (True, False):
            monkeypatch.setattr(judging, "spend", lambda *_, has_space=has_space: has_space)
            event = branch.event("@eve:a.test", ALIASES, {"aliases": []}, "a.test")
            with room.writing():
                outcomes.append(judging.verdict_on(room, "a.test", event))
        assert [bool(outcome.number) for outcome in outcomes] == [True, False]
        assert room.state_number((ALIASES, "a.test")) == outcomes[0].number
        assert not Sight(room, Viewer(ADA)).sees(room.entry(outcomes[0].number))

    async with LocalCluster(tmp_path) as local:
        await local.on_shard(0, set_aliases)
