"""Putting outgoing transactions together from bytes that are already canonical."""

import itertools
import os
from collections.abc import Sequence
from hashlib import blake2b

from msgspec import Struct

from cairn.protocol.canonical import JsonObject, decode_object, encode_canonical
from cairn.runtime.clock import now_ms

MAX_PDUS, MAX_EDUS = 50, 100
MAX_MERGED, MAX_MERGED_BYTES = 500, 100_000
TARGET_BYTES = 900_000
"""Proxies commonly refuse a body of more than a megabyte."""
_SEND = "/_matrix/federation/v1/send/"


class Transaction(Struct, frozen=True, gc=False):
    uri: str
    body: bytes


class TransactionMaker:
    """IDs start with 96 random bits, so no front of any cluster repeats another's."""

    def __init__(self, origin: str) -> None:
        self._origin = encode_canonical(origin)
        self._stem = f"{_SEND}{os.urandom(12).hex()}-"
        self._numbers = itertools.count()

    def make(
        self, pdus: Sequence[bytes], edus: Sequence[bytes], padding: int = 0, sealed_ms: int = 0
    ) -> Transaction:
        """With `sealed_ms` as its date, it has the same body and ID whoever makes it."""
        body = b'{"edus":[%b],"origin":%b,"origin_server_ts":%d,%b"pdus":[%b]}' % (
            b",".join(edus),
            self._origin,
            sealed_ms or now_ms(),
            b'"padding":"%b",' % (b"-" * padding) if padding else b"",
            b",".join(pdus),
        )
        if sealed_ms:
            return Transaction(_SEND + blake2b(body, digest_size=16).hexdigest(), body)
        return Transaction(f"{self._stem}{next(self._numbers)}", body)


def how_many_fit(parts: Sequence[bytes], most: int, room_bytes: int = TARGET_BYTES // 2) -> int:
    """At least one, if there is one."""
    if sum(map(len, parts := parts[:most])) <= room_bytes:
        return len(parts)
    taken = 0
    for part in parts:
        room_bytes -= len(part)
        if room_bytes < 0 and taken:
            break
        taken += 1
    return taken


class Signal(Struct, frozen=True, gc=False):
    """An EDU about one user: typing, presence or a receipt."""

    subject: tuple[str, ...]
    """Its type first. A later EDU on the same subject makes it needless."""
    json: bytes
    content: JsonObject

    @staticmethod
    def of(json: bytes) -> "Signal":
        edu = decode_object(json)
        kind, content = edu["edu_type"], edu["content"]
        if kind == "m.presence":
            return Signal((kind, content["push"][0]["user_id"]), json, content["push"][0])
        if kind != "m.receipt":
            return Signal((kind, content["room_id"], content["user_id"]), json, content)
        [(room_id, by_type)] = content.items()
        [(receipt_type, by_user)] = by_type.items()
        [(user_id, receipt)] = by_user.items()
        thread = receipt["data"].get("thread_id") or ""
        return Signal((kind, thread, room_id, receipt_type, user_id), json, receipt)


def pack_signals(signals: Sequence[Signal], most: int) -> tuple[list[bytes], int]:
    """At most `most` EDUs, and how many of the first signals they stand for.

    Signals are merged only if they are too many, since that means encoding them again.
    """
    parts = [signal.json for signal in signals[:MAX_MERGED]]
    count = how_many_fit(parts, MAX_MERGED, MAX_MERGED_BYTES)
    if count <= most:
        return parts[:count], count
    # An EDU holds one receipt for a user and room, so each thread needs an EDU of its own.
    groups: dict[tuple[str, ...], list[Signal]] = {}
    for taken, signal in enumerate(signals[:count]):
        group = signal.subject[: _GROUPED_BY.get(signal.subject[0])]
        if group not in groups and len(groups) == most:
            count = taken
            break
        groups.setdefault(group, []).append(signal)
    return [_merged(group) for group in groups.values()], count


_GROUPED_BY = {"m.presence": 1, "m.receipt": 2}
"""How much of their subjects signals must share, to go in one EDU."""


def _merged(signals: list[Signal]) -> bytes:
    kind = signals[0].subject[0]
    if kind == "m.presence":
        content = {"push": [signal.content for signal in signals]}
        return encode_canonical({"content": content, "edu_type": kind})
    if kind != "m.receipt":
        return signals[-1].json
    rooms: JsonObject = {}
    for signal in signals:
        _, _, room_id, receipt_type, user_id = signal.subject
        rooms.setdefault(room_id, {}).setdefault(receipt_type, {})[user_id] = signal.content
    return encode_canonical({"content": rooms, "edu_type": kind})
