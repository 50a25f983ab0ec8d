"""A plain HTTP client for one device."""

import secrets
import time

import requests
from nacl.signing import SigningKey
from signedjson.sign import sign_json
from unpaddedbase64 import encode_base64

V3 = "/_matrix/client/v3"
PASSWORD = "correct horse bättery"


class Device:
    def __init__(self, url, token=None, user_id=None, device_id=None):
        self.url, self.token, self.user_id, self.device_id = url, token, user_id, device_id
        self.since = None

    def request(self, method, path, body=None, headers=None, **options):
        """Each request has its own connection, so that they spread over the fronts."""
        headers = dict(headers or {})
        if self.token:
            headers["Authorization"] = f"Bearer {self.token}"
        path = path if path.startswith(("/_", "/.")) else V3 + path
        return requests.request(method, self.url + path, json=body, headers=headers, **options)

    def ok(self, method, path, body=None, **options):
        response = self.request(method, path, body, **options)
        assert response.status_code in (200, 201), response.text
        return response.json()

    def refusal(self, method, path, body=None, **options):
        response = self.request(method, path, body, **options)
        return response.status_code, response.json().get("errcode")

    def at(self, url):
        return Device(url, self.token, self.user_id, self.device_id)

    def credentials(self, password=PASSWORD):
        identifier = {"type": "m.id.user", "user": self.user_id}
        return {"type": "m.login.password", "identifier": identifier, "password": password}

    def log_in(self, password=PASSWORD, **extra):
        return signed_in(self.url, self.ok("POST", "/login", self.credentials(password) | extra))

    def sync(self, timeout_ms=0):
        reply = self.ok("GET", "/sync", params={"since": self.since, "timeout": timeout_ms})
        self.since = reply["next_batch"]
        return reply

    def sync_until(self, test):
        return eventually(lambda: test(self.sync(500)))

    def upload(self, data, content_type="application/octet-stream", **params):
        headers = {"Content-Type": content_type}
        reply = self.ok(
            "POST", "/_matrix/media/v3/upload", data=data, headers=headers, params=params
        )
        return reply["content_uri"].removeprefix("mxc://")

    def download(self, medium, kind="download", headers=None, **params):
        path = f"/_matrix/client/v1/media/{kind}/{medium}"
        return self.request("GET", path, headers=headers, params=params)

    def publish_keys(self):
        """Upload an identity, and return its key and what was uploaded."""
        key = Key(self.user_id, self.device_id)
        keys = {
            "user_id": self.user_id,
            "device_id": self.device_id,
            "algorithms": ["m.olm.v1.curve25519-aes-sha2"],
            "keys": {key.key_id: key.public},
        }
        keys = key.signed(keys)
        self.ok("POST", "/keys/upload", {"device_keys": keys})
        return key, keys

    def keys_of(self, user_id):
        return self.ok("POST", "/keys/query", {"device_keys": {user_id: []}})

    def claim(self, other):
        wanted = {other.user_id: {other.device_id: "signed_curve25519"}}
        found = self.ok("POST", "/keys/claim", {"one_time_keys": wanted})["one_time_keys"]
        return found.get(other.user_id, {}).get(other.device_id, {})


class Key:
    """Signs with Synapse's library, which shares no code with the server."""

    def __init__(self, user_id, name=None):
        self.user_id = user_id
        self._key = SigningKey.generate()
        self.public = encode_base64(bytes(self._key.verify_key))
        self._key.alg, self._key.version = "ed25519", name or self.public
        self.key_id = f"ed25519:{self._key.version}"

    def signed(self, value):
        return sign_json(
            {k: v for k, v in value.items() if k != "signatures"}, self.user_id, self._key
        )

    def published(self, usage):
        return {"user_id": self.user_id, "usage": [usage], "keys": {self.key_id: self.public}}


def signed_in(url, reply):
    return Device(url, reply["access_token"], reply["user_id"], reply["device_id"])


def fresh_name():
    return "u" + secrets.token_hex(6)


def register(server, name=None):
    body = {
        "username": name or fresh_name(),
        "password": PASSWORD,
        "auth": {"type": "m.login.dummy"},
    }
    return signed_in(server.client_url, Device(server.client_url).ok("POST", "/register", body))


def operator(server):
    return Device(server.client_url, (server.data / "secrets/admin.secret").read_text().strip())


def eventually(test, patience_s=30):
    deadline = time.monotonic() + patience_s
    while not (result := test()):
        assert time.monotonic() < deadline, "It never happened"
        time.sleep(0.05)
    return result


def share_room(host, guest, **options):
    room_id = host.ok("POST", "/createRoom", {"preset": "public_chat", **options})["room_id"]
    guest.ok("POST", f"/join/{room_id}", {}, params={"via": host.user_id.partition(":")[2]})
    return room_id
