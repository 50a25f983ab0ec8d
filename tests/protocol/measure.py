"""Prints what the protocol layer costs: python -m tests.protocol.measure"""

import time
import timeit

import msgspec

from cairn.protocol.auth import check_against_auth_events
from cairn.protocol.client_format import client_json
from cairn.protocol.events import Event, load_event, sign_event
from cairn.protocol.hashes import reference_bytes
from cairn.protocol.parsing import parse_pdu
from cairn.protocol.resolution import resolve
from cairn.protocol.signing import verify_signature
from tests.protocol.scripted_room import ALICE, KEY, ScriptedRoom, public_key


def per_event():
    room = ScriptedRoom()
    version, content = room.version, {"msgtype": "m.text", "body": "lorem ipsum " * 25}
    event = room.send(ALICE, "m.room.message", None, content)
    signed = sign_event(event.json, version, KEY)
    reference = reference_bytes(event.pdu(), version)
    signature, packed = KEY.sign(reference), msgspec.msgpack.encode(event)
    unpack = msgspec.msgpack.Decoder(Event).decode
    get_event, is_rejected = room.source.get_event, room.source.is_rejected
    steps = {
        "parse and verify": lambda: parse_pdu(signed, version).verify(public_key),
        "  of which Ed25519": lambda: verify_signature(KEY.public_key, reference, signature),
        "build": lambda: room.build(ALICE, "m.room.message", None, content),
        "sign": lambda: sign_event(event.json, version, KEY),
        "  of which Ed25519 ": lambda: KEY.sign(reference),
        "authorise": lambda: check_against_auth_events(event, version, get_event, is_rejected),
        "load from storage": lambda: load_event(signed, event.event_id, version),
        "unpack from a worker": lambda: unpack(packed),
        "client form": lambda: client_json(event),
    }
    print(f"A message of {len(signed)} bytes, best of 15 runs, in microseconds")
    for name, step in steps.items():
        print(f"{name:24}{min(timeit.repeat(step, number=500, repeat=15)) / 500 * 1e6:7.1f}")


def large_fork(joins=100_000):
    for version in ("10", "12"):
        room = ScriptedRoom(version)
        base = dict(room.state)
        for number in range(joins):
            room.join(f"@user{number}:a.test")
        conflicted = {key: [each] for key, each in room.state.items() if key not in base}
        started = time.process_time()
        resolve(room.source, conflicted, base.get, [])
        print(f"Resolving {joins} joins, version {version}: {time.process_time() - started:.2f} s")


if __name__ == "__main__":
    per_event()
    large_fork()
