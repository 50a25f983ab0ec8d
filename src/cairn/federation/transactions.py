"""Putting outgoing transactions together from bytes that are already canonical."""

import itertools
import os
from collections.abc import Iterable, Sequence
from dataclasses import dataclass

from cairn.cluster.shard.shard import now_ms
from cairn.protocol.canonical import JsonObject, decode_object, encode_canonical

MAX_PDUS, MAX_EDUS = 50, 100
TARGET_BYTES = 900_000
"""Proxies commonly refuse a body of more than a megabyte."""


@dataclass(frozen=True, slots=True)
class Transaction:
    uri: str
    body: bytes


class TransactionMaker:
    """IDs start with 96 random bits, so no front of any cluster repeats another's."""

    def __init__(self, origin: str) -> None:
        self._origin = encode_canonical(origin)
        self._stem = f"/_matrix/federation/v1/send/{os.urandom(12).hex()}-"
        self._numbers = itertools.count()

    def make(self, pdus: Sequence[bytes], edus: Sequence[bytes]) -> Transaction:
        body = b'{"edus":[%b],"origin":%b,"origin_server_ts":%d,"pdus":[%b]}' % (
            b",".join(edus),
            self._origin,
            now_ms(),
            b",".join(pdus),
        )
        return Transaction(f"{self._stem}{next(self._numbers)}", body)


def how_many_fit(parts: Iterable[bytes], most: int, room_bytes: int = TARGET_BYTES // 2) -> int:
    """At least one, if there is one."""
    taken = 0
    for part in itertools.islice(parts, most):
        room_bytes -= len(part)
        if room_bytes < 0 and taken:
            break
        taken += 1
    return taken


def merge_edus(edus: Iterable[bytes]) -> list[bytes]:
    """Fewer EDUs that leave the receiver in the same state."""
    merged: dict[tuple[object, ...], JsonObject] = {}
    for number, edu in enumerate(map(decode_object, edus)):
        kind, content = edu["edu_type"], edu["content"]
        if kind == "m.typing":
            merged[kind, content["room_id"], content["user_id"]] = edu
        elif kind == "m.presence" and (kind,) in merged:
            merged[kind,]["content"]["push"] += content["push"]
        elif kind == "m.presence":
            merged[kind,] = edu
        elif kind == "m.receipt":
            _merge_receipts(merged, content)
        else:
            merged[number,] = edu
    return [encode_canonical(edu) for edu in merged.values()]


def _merge_receipts(merged: dict[tuple[object, ...], JsonObject], content: JsonObject) -> None:
    # An EDU holds one receipt for a user and room, so each thread needs an EDU of its own.
    for room_id, kinds in content.items():
        for kind, users in kinds.items():
            for user_id, receipt in users.items():
                key = ("m.receipt", receipt["data"].get("thread_id"))
                rooms = merged.setdefault(key, {"edu_type": "m.receipt", "content": {}})["content"]
                rooms.setdefault(room_id, {}).setdefault(kind, {})[user_id] = receipt
