"""A server on which everything that a request could touch grows with one number."""

import asyncio
import io
import itertools
import json
import random
from collections import ChainMap

import aiohttp
from PIL import Image

from sim.remote.federation import Federation
from sim.target import Target
from tests.accounts.members import Key
from tests.client.readers import Member

PASSWORD = "a long enough password"
USUAL = {
    "users": 200,
    "rooms": 100,
    "local members": 50,
    "remote members": 1000,
    "messages": 1000,
    "threads": 20,
    "devices": 10,
    "one-time keys": 50,
    "backed-up keys": 500,
    "settings": 10,
    "file bytes": 100_000,
    "pixels": 300_000,
}
BACKED_UP_KEY = {
    "first_message_index": 0,
    "forwarded_count": 0,
    "is_verified": True,
    "session_data": {"ciphertext": "c" * 600, "ephemeral": "e" * 43, "mac": "m" * 11},
}
JOIN = {"membership": "join"}
ONE_TIME_KEY = {"key": "k" * 43, "signatures": {}}


async def each(action, items, width=32):
    """Returns the results in order."""
    turns = asyncio.Semaphore(width)

    async def one(item):
        async with turns:
            return await action(item)

    return await asyncio.gather(*map(one, items))


async def crowd(link, room, users):
    joins = [room.add(link.signer, user, "m.room.member", JOIN, user) for user in users]
    assert not await link.send_all(joins)
    return joins


def device_keys(device):
    keys = {f"{kind}:{device.device_id}": "k" * 43 for kind in ("curve25519", "ed25519")}
    names = {"user_id": device.user_id, "device_id": device.device_id}
    return {**names, "algorithms": ["m.megolm.v1.aes-sha2"], "keys": keys, "signatures": {}}


class World:
    """Ada is in every room. `room` is the large one, which a scripted server shares."""

    def __init__(self, server, scale, mailbox=None):
        self.server, self.mailbox = server, mailbox
        self.size = {name: max(2, int(count * scale)) for name, count in USUAL.items()}
        self.target = Target.of(server)
        self.peers = Federation(server.authority.issue(), self.target)
        self.names = {"server": server.server_name}
        self._numbers = itertools.count()
        self._http = self.target.connect()

    def values(self):
        """What a case's path may name. `n` is new every time."""
        return ChainMap({"n": next(self._numbers)}, self.names)

    def device(self):
        return Member(self.target, self._http)

    async def newcomer(self, password=None):
        return await self.device().register(f"user{next(self._numbers)}", password)

    async def raw(self, who, method, path, data):
        return await self._http.request(method, path, data, f"Bearer {who.access_token}")

    async def upload(self, data, kind="application/octet-stream"):
        url = f"{self.server.client_url}/_matrix/media/v3/upload"
        headers = {"Authorization": f"Bearer {self.ada.access_token}", "Content-Type": kind}
        async with aiohttp.request("POST", url, data=data, headers=headers) as reply:
            return (await reply.json())["content_uri"].rpartition("/")[2]

    async def build(self):
        self.ada = await self.device().register("ada", PASSWORD)
        self.users = await each(lambda _: self.newcomer(), range(self.size["users"]))
        self.bob = self.users[0]
        self.names |= {"ada": self.ada.user_id, "bob": self.bob.user_id}
        await self._small_rooms()
        await self._large_room()
        await self._conversation()
        await self._keys()
        await self._settings()
        await self._media()
        return self

    def close(self):
        self.peers.close()
        self._http.close()

    async def _small_rooms(self):
        async def furnish(number):
            room_id = await self.ada.create_room(name=f"Room {number}", visibility="public")
            await self.bob.join(room_id)
            await self.bob.say(room_id, *"abc")
            via = {"via": [self.server.server_name]}
            await self.ada.set_state(self.names["space"], "m.space.child", via, room_id)
            return room_id

        self.names["space"] = await self.ada.create_room(creation_content={"type": "m.space"})
        self.rooms = await each(furnish, range(self.size["rooms"]))

    async def _large_room(self):
        encryption = {"algorithm": "m.megolm.v1.aes-sha2"}
        initial_state = [{"type": "m.room.encryption", "content": encryption}]
        room_id = await self.ada.create_room(room_alias_name="hall", initial_state=initial_state)
        self.peer = await self.peers.add_server()
        self.link = self.peers.link(self.peer)
        await each(lambda user: user.join(room_id), self.users[: self.size["local members"]])
        self.room = await self.link.join(room_id, self.peer.user("first"))
        users = [self.peer.user(f"u{number}") for number in range(self.size["remote members"])]
        joins = await crowd(self.link, self.room, users)
        self.joins = {user: join.id for user, join in zip(users, joins, strict=True)}
        self.names |= {"room": room_id, "alias": f"#hall:{self.server.server_name}"}
        self.names |= {"peer": self.peer.name, "remote": users[0], "join": joins[-1].id}
        await self.remote_messages(self.size["messages"])
        await asyncio.to_thread(self.server.run, "compact", "--room", room_id, "--keep-newest", "9")

    def remote_message(self, **content):
        content = {"msgtype": "m.text", "body": "An ordinary message", **content}
        return self.room.add(self.peer.signer, self.names["remote"], "m.room.message", content)

    async def remote_messages(self, count, **content):
        events = [self.remote_message(**content) for _ in range(count)]
        assert not await self.link.send_all(events)
        return events

    async def _conversation(self):
        def reply_to(root):
            return {"m.relates_to": {"rel_type": "m.thread", "event_id": root.id}}

        roots = await self.remote_messages(self.size["threads"])
        for root in roots:
            await self.remote_messages(1, **reply_to(root))
        await self.remote_messages(self.size["threads"], **reply_to(roots[0]))
        events = await self.remote_messages(self.size["messages"])
        middle = events[len(events) // 2]
        self.names |= {"root": roots[0].id, "event": middle.id, "last": events[-1].id}
        self.names |= {"first": events[0].id, "ts": middle.pdu["origin_server_ts"]}

    async def _keys(self):
        async def add_device(_):
            device = await self.device().login("ada", PASSWORD)
            await device.call("POST", "keys", "upload", body={"device_keys": device_keys(device)})

        await each(add_device, range(self.size["devices"]), width=4)
        master, self.self_signing = Key(self.ada.user_id), Key(self.ada.user_id)
        body = {"master_key": master.published("master")}
        body["self_signing_key"] = master.signed(self.self_signing.published("self_signing"))
        await self.ada.call("POST", "keys", "device_signing", "upload", body=body)
        await self.ada.call("POST", "keys", "upload", body={"device_keys": device_keys(self.ada)})
        await self.add_one_time_keys(self.size["one-time keys"])
        self.names["device"] = self.ada.device_id
        self.names["backup"] = await self.back_up(self.ada)

    async def add_one_time_keys(self, count):
        keys = {f"signed_curve25519:{next(self._numbers)}": ONE_TIME_KEY for _ in range(count)}
        await self.ada.call("POST", "keys", "upload", body={"one_time_keys": keys})

    async def back_up(self, who):
        """A full backup, of which half is of the large room."""
        body = {"algorithm": "m.megolm_backup.v1.curve25519-aes-sha2", "auth_data": {}}
        version = (await who.call("POST", "room_keys", "version", body=body))["version"]
        count = self.size["backed-up keys"]
        for first in range(0, count, 500):
            rooms = {}
            for number in range(first, min(first + 500, count)):
                room_id = self.rooms[number % len(self.rooms)] if number % 2 else self.names["room"]
                rooms.setdefault(room_id, {"sessions": {}})["sessions"][f"s{number}"] = (
                    BACKED_UP_KEY
                )
            (await who.request("PUT", f"/room_keys/keys?version={version}", {"rooms": rooms})).ok()
        return version

    async def _settings(self):
        ada, room_id = self.ada, self.names["room"]
        own = ("user", ada.user_id)
        # Its owner is in no room, so nothing is ever pushed.
        self.pushed = await self.newcomer()
        for number in range(self.size["settings"]):
            alias = f"#a{number}:{self.server.server_name}"
            await ada.call("PUT", "directory", "room", alias, body={"room_id": room_id})
            await ada.call("PUT", *own, "account_data", f"kind{number}", body={"a": "b" * 100})
            await ada.call("PUT", *own, "rooms", room_id, "account_data", f"kind{number}", body={})
            await ada.call("PUT", *own, "rooms", room_id, "tags", f"u.{number}", body={})
            rule = ("pushrules", "global", "room", self.rooms[number])
            await ada.call("PUT", *rule, body={"actions": []})
            await ada.set_state(room_id, "org.example.widget", {"a": 1}, str(number))
        for number in range(self.size["settings"] // 5):
            await self.pushed.call("POST", "pushers", "set", body=self.pusher(number))
        lazy = {"room": {"state": {"lazy_load_members": True}}}
        self.names |= {"filter": await ada.upload_filter(lazy), "muted": self.rooms[0]}
        self.names["lazy"] = json.dumps({"lazy_load_members": True})

    def pusher(self, key):
        names = dict.fromkeys(("app_id", "app_display_name", "device_display_name", "lang"), "en")
        url = f"https://{self.peer.name}/_matrix/push/v1/notify"
        return {**names, "kind": "http", "pushkey": str(key), "data": {"url": url}}

    async def _media(self):
        self.file = random.Random(0).randbytes(self.size["file bytes"])
        side, picture = int(self.size["pixels"] ** 0.5), io.BytesIO()
        Image.effect_noise((side, side), 20).convert("RGB").save(picture, "JPEG")
        self.picture = picture.getvalue()
        self.names["file"] = await self.upload(self.file)
