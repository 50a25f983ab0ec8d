"""Whatever content the auth rules accept, every reader answers, and no write is left half done.

A seed fixes the events. `ODD_SEEDS=20` tries more of them.
"""
# ruff: noqa: F811

import asyncio
import json
import os
import random
import time
from urllib.parse import quote

import pytest

from sim.matrix.events import Event
from sim.remote.room import Room
from tests.client.readers import SLIDING
from tests.client.test_push import add_pusher, gateway  # noqa: F401
from tests.federation.odd_content import ODD_IN_OLD_ROOMS, ODD_VALUES, mutated, usual_events
from tests.federation.scenes import text

ROUNDS = 4
LAZY = {"room": {"state": {"lazy_load_members": True}, "timeline": {"contains_url": False}}}
RULE = {
    "actions": ["notify"],
    "conditions": [
        {"kind": "sender_notification_permission", "key": "room"},
        {"kind": "event_property_contains", "key": r"content.m\.mentions.user_ids", "value": "a"},
    ],
}


class OddRoom:
    """A room that a scripted server founds and fills, and that two of our users are in."""

    def __init__(self, peers, host, version, chance):
        self.host, self.link, self.chance = host, peers.link(host), chance
        self.link.patience_seconds = 5
        self.owner = host.user("owner")
        self.values = ODD_VALUES + ODD_IN_OLD_ROOMS * (version < 6)
        self.room = self._found(version)
        self.levels = {} if version >= 12 else {self.owner: 100}
        peers.commons.rooms[self.room.id] = self.room
        self.accepted = []
        self._add("m.room.member", {"membership": "join"}, self.owner)
        self._add("m.room.power_levels", {"users": self.levels}, "")
        self._add("m.room.join_rules", {"join_rule": "public"}, "")

    def _found(self, version):
        extras = {"type": "m.space", "predecessor": {"room_id": "!a:b", "event_id": "$c"}}
        content = mutated(extras, self.chance, self.values)
        fields = {
            "type": "m.room.create",
            "state_key": "",
            "sender": self.owner,
            "content": content | {"room_version": str(version), "creator": self.owner},
            "prev_events": [],
            "auth_events": [],
            "depth": 1,
            "origin_server_ts": time.time_ns() // 1_000_000,
        }
        if version < 12:
            fields["room_id"] = f"!{time.time_ns()}:{self.host.name}"
        create = Event.sign(fields, version, self.host.signer)
        room = Room(fields.get("room_id", f"!{create.id[1:]}"), version)
        room.publish(create)
        return room

    def _add(self, kind, content, state_key=None):
        return self.room.add(self.host.signer, self.owner, kind, content, state_key)

    async def send_odd_events(self, reader):
        root = self._add("m.room.message", text("root"))
        await self.link.send([root])
        self.accepted = [root]
        events = usual_events(self.room.id, self.owner, reader.user_id, root.id)
        kept = {
            "m.room.member": {"membership": "join"},
            "m.room.power_levels": {"users": self.levels | {reader.user_id: 100}},
            "m.room.server_acl": {"allow": ["*"], "allow_ip_literals": True},
        }
        for kind, state_key, usual in self.chance.sample(events, len(events)):
            content = mutated(usual, self.chance, self.values) | kept.get(kind, {})
            if kind == "m.room.server_acl" and content.get("deny") == ["*"]:
                continue
            if self.chance.random() < 0.1 and kind not in kept:
                state_key = self.chance.choice([None, "", "other"])
            event = self.room.build(
                self.host.signer, self.owner, kind, content, state_key=state_key
            )
            assert await self.link.send([event]) == {}, content
            assert (await self.link.read("event_auth", self.room.id, event.id)).status < 500
            path = f"/rooms/{quote(self.room.id)}/event/{quote(event.id)}"
            if (await reader.request("GET", path)).status == 200:
                self.room.publish(event)
                self.accepted.append(event)


async def ask(user, method, path, body=None):
    path = path if path.startswith("/_") else f"/_matrix/client/v3{path}"
    content = b"" if body is None else json.dumps(body).encode()
    return await user._http.request(method, path, content, f"Bearer {user.access_token}")


async def read_everything(odd, member, outsider):
    """A member's reads all succeed. Anything else may be refused, but never fails."""
    room_id, last = quote(odd.room.id), odd.accepted[-1].id
    here, v1 = f"/rooms/{room_id}", f"/_matrix/client/v1/rooms/{room_id}"
    paths = [
        f"/sync?filter={quote(json.dumps(LAZY))}",
        f"{here}/messages?dir=b&limit=100",
        f"{here}/messages?dir=f&filter={quote(json.dumps({'contains_url': True}))}",
        f"{here}/state",
        f"{here}/members",
        f"{here}/joined_members",
        f"{here}/aliases",
        f"{v1}/threads",
        f"{v1}/hierarchy",
        f"{v1}/hierarchy?suggested_only=true",
        f"{v1}/relations/{quote(odd.accepted[0].id)}?recurse=true",
        f"{v1}/timestamp_to_event?ts=1&dir=f",
        f"/_matrix/client/v1/room_summary/{room_id}",
        "/publicRooms",
        "/notifications",
    ]
    for path in paths:
        assert (await ask(member, "GET", path)).status == 200, path
    paths += [f"{here}/{way}/{quote(e.id)}" for e in odd.accepted for way in ("event", "context")]
    for path in paths:
        for user in (member, outsider):
            assert (await ask(user, "GET", path)).status < 500, path
    wanted = {"ranges": [[0, 99]], "timeline_limit": 50, "required_state": [["*", "*"]]}
    filters = {"is_encrypted": True, "room_types": ["m.space"], "spaces": [odd.room.id]}
    lists = {"all": wanted, "some": wanted | {"filters": filters}}
    for user in (member, outsider):
        await user.sync(0)
        (await user.request("GET", "/sync")).ok()
        (await ask(user, "POST", SLIDING, {"lists": lists})).ok()
        (await user.request("POST", "/publicRooms", {"filter": {"generic_search_term": "a"}})).ok()
        (await user.request("POST", "/user_directory/search", {"search_term": "o"})).ok()
    assert odd.room.id in (await member.request("GET", "/sync")).ok()["rooms"]["join"]
    link, guest = odd.link, odd.host.user("guest")
    for reply in await asyncio.gather(
        link.read("backfill", odd.room.id, v=last, limit=100),
        link.read("state", odd.room.id, event_id=last),
        link.read("event_auth", odd.room.id, last),
        link.get_missing_events(odd.room.id, [], [last], 50),
    ):
        reply.ok()
    for reply in await asyncio.gather(
        link.read("hierarchy", odd.room.id),
        link.read("publicRooms"),
        link.read("make_join", odd.room.id, guest, ver=str(odd.room.version)),
        link.read("make_knock", odd.room.id, guest, ver=str(odd.room.version)),
    ):
        assert reply.status < 500


async def act(odd, member, outsider):
    """Local writes read the room's state too."""
    here = f"/rooms/{quote(odd.room.id)}"
    loud = text("Hello") | {"m.mentions": {"room": True}}
    for user, method, path, body in (
        (member, "PUT", f"{here}/send/m.room.message/{time.time_ns()}", loud),
        (member, "POST", f"{here}/receipt/m.read/{quote(odd.accepted[-1].id)}", {}),
        (member, "PUT", f"/directory/list/room/{quote(odd.room.id)}", {"visibility": "public"}),
        (member, "POST", f"{here}/invite", {"user_id": outsider.user_id}),
        (outsider, "GET", "/sync", None),
        (outsider, "POST", f"{here}/leave", {}),
    ):
        assert (await user.request(method, path, body)).status < 500, path


@pytest.mark.parametrize("seed", range(int(os.environ.get("ODD_SEEDS", "1"))))
@pytest.mark.parametrize("version", [5, 9, 12])
async def test_every_reader_takes_any_accepted_content(
    cairn, peers, new_user, gateway, version, seed
):
    member, outsider = await new_user(cairn), await new_user(cairn)
    odd = OddRoom(peers, await peers.add_server(), version, random.Random(f"{version} {seed}"))
    member.patience_seconds = outsider.patience_seconds = 5
    await member.call("PUT", "pushrules", "global", "override", "odd", body=RULE)
    word = {"pattern": "hello", "actions": ["notify"]}
    await member.call("PUT", "pushrules", "global", "content", "word", body=word)
    (await member.request("POST", f"/join/{quote(odd.room.id)}?via={odd.host.name}", {})).ok()
    (await add_pusher(member, gateway[0], "phone")).ok()
    await member.sync(0)
    for _ in range(ROUNDS):
        await odd.send_odd_events(member)
        assert len(odd.accepted) > 15
        await read_everything(odd, member, outsider)
        async with asyncio.timeout(30):  # Before the member's own message marks the round as read.
            while (await gateway[1].get()).get("event_id") not in [e.id for e in odd.accepted]:
                pass
        await act(odd, member, outsider)
    upgrade = await member.request(
        "POST", f"/rooms/{quote(odd.room.id)}/upgrade", {"new_version": "12"}
    )
    assert upgrade.status < 500
    await asyncio.to_thread(cairn.run, "compact", "--room", odd.room.id, "--keep-newest", "5")
    await asyncio.to_thread(cairn.run, "verify", "--room", odd.room.id)
    logs = [cairn.log, *cairn.data.glob("nodes/*/process-logs/*")]
    assert not [log for log in logs if "Traceback" in log.read_text()]
