"""Makes the data directory that later releases must open: python -m tests.operations.keepsake

Its keys and passwords are made up here, and protect nothing.
"""

import hashlib
import json
import random
import shutil
import tarfile
import tempfile
from importlib.metadata import version
from pathlib import Path
from urllib.parse import quote

from sim.servers.authority import Authority
from tests.operations.watching import ask
from tests.rigs.cairn import running_cairn

KEEPSAKES = Path(__file__).parent / "keepsakes"
SERVER = "keepsake.test"
OPTIONS = {"server_name": SERVER, "shards": 4, "budget": "200MB"}
PASSWORD = "a throwaway password"
CLIENT = "/_matrix/client/v3"
COMPACTED = "coop.kettleworth.compacted"


class Member:
    def __init__(self, cairn, name, token=None):
        self.cairn, self.id, self.token = cairn, f"@{name}:{SERVER}", token
        self.sent = 0

    def sign_in(self):
        identifier = {"type": "m.id.user", "user": self.id}
        login = {"type": "m.login.password", "identifier": identifier, "password": PASSWORD}
        self.token = self.call("POST", "/login", {**login, "device_id": "PHONE"})["access_token"]
        return self

    def ask(self, method, path, body=None):
        path = path if path.startswith("/_") else CLIENT + path
        return ask(self.cairn.client_url, quote(path, safe="/?=&%"), self.token, method, body)

    def call(self, method, path, body=None):
        answer = self.ask(method, path, body)
        assert answer.status == 200, (path, answer)
        return answer.json()

    def say(self, room_id, content, kind="m.room.message"):
        self.sent += 1
        content = {"msgtype": "m.text", "body": content} if isinstance(content, str) else content
        return self.call("PUT", f"/rooms/{room_id}/send/{kind}/{self.sent}", content)["event_id"]

    def history(self, room_id):
        events, start = [], ""
        while True:
            page = self.call("GET", f"/rooms/{room_id}/messages?dir=b&limit=100{start}")
            events += [
                [e["event_id"], e["sender"], e["content"]] for e in filter(_is_real, page["chunk"])
            ]
            if "end" not in page:
                return events
            start = f"&from={page['end']}"


def _is_real(event):
    """The notice that marks a cut is made up for each reader."""
    return event["content"].get("msgtype") != "m.notice"


def fill(cairn):
    """Returns what `observe` needs to find it all again."""
    for name in ("ada", "bob"):
        cairn.run("user", "add", name, "--password", PASSWORD, *["--admin"] * (name == "ada"))
    ada, bob = Member(cairn, "ada").sign_in(), Member(cairn, "bob").sign_in()
    _fill_account(ada)
    rooms = {}
    for name, room_version in (("compacted", "12"), ("sealed", "10"), ("recent", "1")):
        options = {"name": name, "room_alias_name": name, "room_version": room_version}
        rooms[name] = ada.call("POST", "/createRoom", {**options, "preset": "public_chat"})[
            "room_id"
        ]
        bob.call("POST", f"/join/{rooms[name]}", {})
    gone = _talk(rooms["compacted"], ada, bob, 120)[0]
    _talk(rooms["sealed"], ada, bob, 120)
    cairn.run("compact", "--room", rooms["compacted"], "--keep-newest", "40")
    cairn.run("key", "rotate")
    cairn.run("compact", "--room", rooms["compacted"], "--keep-newest", "20")
    _talk(rooms["recent"], ada, bob, 10)
    medium = ada.call("POST", "/_matrix/media/v3/upload", random.Random(1).randbytes(20_000))
    return {
        "tokens": {"ada": ada.token, "bob": bob.token},
        "rooms": rooms,
        "gone": gone,
        "medium": medium["content_uri"].removeprefix("mxc://"),
        "since": bob.call("GET", "/sync")["next_batch"],
    }


def _fill_account(ada):
    keys = {"curve25519:PHONE": "curve", "ed25519:PHONE": "edwards"}
    device = {"user_id": ada.id, "device_id": "PHONE", "algorithms": [], "signatures": {}}
    upload = {"device_keys": {**device, "keys": keys}, "one_time_keys": {"curve25519:A": "once"}}
    ada.call("POST", "/keys/upload", upload)
    ada.call("PUT", f"/profile/{ada.id}/displayname", {"displayname": "Ada Ünïcode"})
    ada.call("PUT", f"/user/{ada.id}/account_data/test.keepsake", {"kept": True})
    ada.call("PUT", "/pushrules/global/content/cake", {"pattern": "cake", "actions": ["notify"]})
    backup = ada.call("POST", "/room_keys/version", {"algorithm": "test", "auth_data": {}})
    session = {"first_message_index": 0, "forwarded_count": 0, "is_verified": True}
    path = f"/room_keys/keys/!r:{SERVER}/s?version={backup['version']}"
    ada.call("PUT", path, {**session, "session_data": {"ciphertext": "secret"}})


def _talk(room_id, ada, bob, count):
    said = [(ada, bob)[n % 2].say(room_id, f"Remark number {n}") for n in range(count)]
    relation = {"rel_type": "m.annotation", "event_id": said[-1], "key": "👍"}
    bob.say(room_id, {"m.relates_to": relation}, "m.reaction")
    ada.call("PUT", f"/rooms/{room_id}/redact/{said[-2]}/r", {})
    ada.call("PUT", f"/rooms/{room_id}/state/m.room.topic/", {"topic": f"After {count}"})
    return said


def observe(cairn, handles):
    """Only facts that no later release may change: none that expire, and no wording."""
    ada, bob = (Member(cairn, name, handles["tokens"][name]) for name in ("ada", "bob"))
    keys = bob.call("GET", "/_matrix/key/v2/server")
    device = bob.call("POST", "/keys/query", {"device_keys": {ada.id: []}})["device_keys"]
    medium = bob.ask("GET", f"/_matrix/client/v1/media/download/{handles['medium']}")
    gone = bob.ask("GET", f"/rooms/{handles['rooms']['compacted']}/event/{handles['gone']}")
    users = ada.call("GET", "/_synapse/admin/v2/users")["users"]
    return {
        "signing keys": {
            name: key["key"]
            for name, key in (keys["verify_keys"] | keys["old_verify_keys"]).items()
        },
        "users": sorted([user["name"], bool(user["admin"])] for user in users),
        "name": bob.call("GET", f"/profile/{ada.id}/displayname"),
        "account data": ada.call("GET", f"/user/{ada.id}/account_data/test.keepsake"),
        "push rule": ada.call("GET", "/pushrules/global/content/cake")["pattern"],
        "device keys": device[ada.id]["PHONE"]["keys"],
        "one-time keys": ada.call("POST", "/keys/upload", {})["one_time_key_counts"]["curve25519"],
        "backup": ada.call("GET", "/room_keys/keys?version=1"),
        "medium": [medium.status, hashlib.sha256(medium.body).hexdigest()],
        "compacted answer": [gone.status, gone.json()[COMPACTED]["checkpoint"]],
        "joined": sorted(bob.call("GET", "/joined_rooms")["joined_rooms"]),
        "rooms": {name: _room(bob, name, room_id) for name, room_id in handles["rooms"].items()},
    }


def _room(member, name, room_id):
    checkpoints = (
        f"/_matrix/client/unstable/coop.kettleworth.compaction/rooms/{room_id}/checkpoints"
    )
    return {
        "alias": member.call("GET", f"/directory/room/#{name}:{SERVER}")["room_id"],
        "state": sorted(e["event_id"] for e in member.call("GET", f"/rooms/{room_id}/state")),
        "history": member.history(room_id),
        "checkpoints": member.call("GET", checkpoints)["checkpoints"],
    }


def _forget_the_machine(data):
    """Process logs and sockets name the machine that they were made on."""
    for pattern in ("run", "nodes/*/run", "nodes/*/process-logs"):
        for path in data.glob(pattern):
            shutil.rmtree(path)
    for path in data.glob("nodes/*/engines/*/data/LOG*"):
        path.unlink()


def _anonymous(member):
    member.uid = member.gid = member.mtime = 0
    member.uname = member.gname = ""
    return member


def pack(directory, facts, target):
    _forget_the_machine(directory / "data")
    (directory / "facts.json").write_text(json.dumps(facts, indent=1))
    target.parent.mkdir(exist_ok=True)
    with tarfile.open(target, "w:xz", preset=8) as archive:
        for name in ("data", "facts.json"):
            archive.add(directory / name, name, filter=_anonymous)
    print(f"Wrote {target.name}, {target.stat().st_size} bytes")


def main():
    with tempfile.TemporaryDirectory() as scratch:
        directory = Path(scratch) / "server"
        with running_cairn(directory, Authority(Path(scratch) / "ca"), **OPTIONS) as cairn:
            handles = fill(cairn)
            facts = {"handles": handles, "observed": observe(cairn, handles)}
        pack(directory, facts, KEEPSAKES / f"{version('cairn-homeserver')}.tar.xz")


if __name__ == "__main__":
    main()
