"""Two new members and a room, and the means to make the requests of `writes.py`."""

import hashlib
import hmac
import json
import re
import secrets
from string import Template
from urllib.parse import quote

import aiohttp
from yarl import URL

from cairn.cluster.deployment.access import Access
from cairn.cluster.deployment.home import Home
from cairn.cluster.directory import BUDGET_KEY
from cairn.storage.log import read_key
from tests.operations.watching import operator_token
from tests.requests.writes import STORED_BUDGET

PASSWORD = "correct horse battery"
_LINE = re.compile(r"(?:(\w+): )?([A-Z]+) (\S+) ?(.*)")
_PASSING = re.compile(
    r"age|unsigned|last_(seen|active|access).*|next_batch|start|end|prev_batch|error|id"
)


def parse(line):
    who, method, path, body = _LINE.fullmatch(line).groups()
    return who or "me", method, f"/_matrix/client/v3{path}" if path[0] == "/" else f"/{path}", body


def lines(given):
    return given if isinstance(given, tuple) else (given,)


def lasting(value):
    """Without what changes by itself."""
    if isinstance(value, list):
        return list(map(lasting, value))
    if not isinstance(value, dict):
        return value
    return {key: lasting(each) for key, each in value.items() if not _PASSING.fullmatch(key)}


class Scene:
    def __init__(self, server):
        self.home, self.port, name = Home(server.data), server.port, secrets.token_hex(8)
        self.tokens, self.secret = {"admin": operator_token(server)}, server.shared_secret.encode()
        self.tokens["bridge"] = name
        self.names = {"server": server.server_name, "name": name, "password": PASSWORD}
        self.names |= {
            "alias": f"#{name}:{server.server_name}",
            "newcomer": f"@{name}:{server.server_name}",
        }

    async def set_up(self, write):
        """Only what the write mentions, since passwords are slow."""
        for who in ("guest", "me") if "guest" in repr(write) else ("me",):
            password = ',"password":"$password"' if "$password" in repr(write) else ""
            body = f'{{"username":"{who}$name","auth":{{"type":"m.login.dummy"}}{password}}}'
            reply = await self.ok(f"POST /register {body}")
            self.names |= {who: reply["user_id"], "device": reply["device_id"]}
            self.tokens[who] = reply["access_token"]
        if "$room" in repr(write):
            reply = await self.ok('POST /createRoom {"preset":"public_chat","room_version":"11"}')
            self.names["room"] = reply["room_id"]
        for line in lines(write.before):
            await self.ok(line)
        return self

    def fill_in(self, line):
        who, method, path, body = parse(line)
        names = self.names | {"fresh": secrets.token_hex(8)}
        path = Template(quote(path, safe="/$?&=")).substitute(
            {k: quote(v, "") for k, v in names.items()}
        )
        body = None if method == "GET" else Template(body or "{}").substitute(names).encode()
        token = self.tokens.get(who)
        return method, path, body, {"Authorization": f"Bearer {token}"} if token else {}

    async def send(self, filled, port=None):
        method, path, body, headers = filled
        url = URL(f"http://127.0.0.1:{port or self.port}{path}", encoded=True)
        options = {"data": body, "headers": headers, "allow_redirects": False}
        async with aiohttp.request(method, url, **options) as reply:
            text = await reply.read()
            is_page = reply.content_type == "text/html" or not text.startswith(b"{")
            return reply.status, {"page": text} if is_page else json.loads(text)

    async def ok(self, line):
        if callable(line):
            return await line(self)
        status, reply = await self.send(self.fill_in(line))
        assert status == 200, (line, reply)
        self.learn(reply)
        return reply

    async def is_taken(self, line):
        if callable(line):
            await line(self)
            return True
        status, reply = await self.send(self.fill_in(line))
        self.learn(reply)
        return status == 200

    async def renew_nonce(self):
        if "nonce" in self.names:
            await self.ok("GET _synapse/admin/v1/register")

    async def read(self, write):
        if write.read == STORED_BUDGET:
            access = Access(self.home)
            try:
                return int(await read_key(access.log, BUDGET_KEY)) // 10**9
            finally:
                await access.close()
        return lasting(list(await self.send(self.fill_in(write.read)))) if write.read else None

    def learn(self, reply):
        for name in reply.keys() & {"event_id", "version", "refresh_token", "nonce"}:
            self.names[name] = reply[name]
        if "access_token" in reply:
            self.tokens["access_token"] = reply["access_token"]
        if "content_uri" in reply:
            self.names["media"] = reply["content_uri"].rpartition("/")[2]
        if "event_reports" in reply:
            self.names["report"] = str(reply["event_reports"][0]["id"])
        if "nonce" in reply:
            fields = "\0".join([reply["nonce"], self.names["name"], PASSWORD, "notadmin"])
            self.names["mac"] = hmac.digest(self.secret, fields.encode(), hashlib.sha1).hex()
