"""Makes a data directory whose shards still owe each other messages.

python -m tests.operations.waiting_messages RELEASE PATH-OF-ITS-CAIRN-COMMAND
"""

import json
import os
import sys
import tarfile
import tempfile
from pathlib import Path

from sim.servers.authority import Authority
from tests.operations.keepsake import (
    KEEPSAKES,
    OPTIONS,
    PASSWORD,
    SERVER,
    Member,
    _anonymous,
    _forget_the_machine,
)
from tests.rigs.cairn import running_cairn

ARCHIVES = KEEPSAKES / "waiting"
NAMES = ("ada", "bob", "eve")
ALIAS = f"#late:{SERVER}"
HOLD_MESSAGES = """
import asyncio, os
from cairn.cluster.shard.outbox import OutboxSender

def expect(sender, *message, carry=OutboxSender.expect):
    if not os.path.exists(os.path.dirname(__file__) + "/hold"):
        return carry(sender, *message)
    receipt = asyncio.Future()
    receipt.set_result(None)
    return receipt

OutboxSender.expect = expect
"""


def effects(cairn, tokens, rooms):
    """Whether each shows. Each is the work of a message from another shard."""
    ada, bob, eve = (Member(cairn, name, tokens[name]) for name in NAMES)
    seen = eve.call("GET", "/sync").get("rooms", {})
    return {
        "withdrawal": rooms["withdrawn"] not in seen.get("invite", {}),
        "kick": rooms["left"] not in bob.call("GET", "/joined_rooms")["joined_rooms"],
        "invite": rooms["invited"] in seen.get("invite", {}),
        "alias": ALIAS in ada.call("GET", f"/rooms/{rooms['left']}/aliases")["aliases"],
    }


def fill(cairn, hold):
    for name in NAMES:
        cairn.run("user", "add", name, "--password", PASSWORD)
    ada, bob, eve = (Member(cairn, name).sign_in() for name in NAMES)
    rooms = {
        name: ada.call("POST", "/createRoom", {"preset": "public_chat"})["room_id"]
        for name in ("withdrawn", "left", "invited")
    }
    bob.call("POST", f"/join/{rooms['left']}", {})
    ada.call("POST", f"/rooms/{rooms['withdrawn']}/invite", {"user_id": eve.id})
    hold.touch()
    ada.call("POST", f"/rooms/{rooms['withdrawn']}/kick", {"user_id": eve.id})
    ada.call("POST", f"/rooms/{rooms['left']}/kick", {"user_id": bob.id})
    ada.call("POST", f"/rooms/{rooms['invited']}/invite", {"user_id": eve.id})
    ada.call("PUT", f"/directory/room/{ALIAS}", {"room_id": rooms["left"]})
    return {"tokens": {"ada": ada.token, "bob": bob.token, "eve": eve.token}, "rooms": rooms}


def main(release, program):
    with tempfile.TemporaryDirectory() as folder:
        scratch, os.environ["PYTHONPATH"] = Path(folder), folder
        (scratch / "sitecustomize.py").write_text(HOLD_MESSAGES)
        directory, authority = scratch / "server", Authority(scratch / "ca")
        with running_cairn(directory, authority, program=Path(program), **OPTIONS) as cairn:
            facts = fill(cairn, scratch / "hold")
            shown = effects(cairn, **facts)
            assert not any(shown.values()), shown
        _forget_the_machine(cairn.data)
        (directory / "facts.json").write_text(json.dumps(facts, indent=1))
        for path in filter(Path.is_file, cairn.data.rglob("*")):
            assert folder.encode() not in path.read_bytes(), path
        ARCHIVES.mkdir(exist_ok=True)
        with tarfile.open(ARCHIVES / f"{release}.tar.xz", "w:xz") as archive:
            for name in ("data", "facts.json"):
                archive.add(directory / name, name, filter=_anonymous)


if __name__ == "__main__":
    main(*sys.argv[1:])
