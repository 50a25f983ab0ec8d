"""Putting one question about keys to every server that has some of the users."""

import asyncio
import json
from collections import defaultdict
from collections.abc import Mapping
from contextlib import suppress
from typing import TypeVar

import msgspec

from cairn.cluster.front import Front
from cairn.federation.client import endpoint
from cairn.federation.errors import Refused, RemoteError, Unreachable
from cairn.federation.outside import remote
from cairn.protocol.canonical import JsonObject
from cairn.protocol.errors import too_large
from cairn.protocol.identifiers import is_user_id, server_of
from cairn.runtime.memory import MIB, MemoryClass
from cairn.runtime.parties import party
from cairn.runtime.reserved import evictable

Q = TypeVar("Q")
T = TypeVar("T", bound=msgspec.Struct)

MAX_USERS = 20_000
MAX_AT_ONCE = 200
DEFAULT_TIMEOUT_MS, LEAST_TIMEOUT_MS, MAX_TIMEOUT_MS = 10_000, 1000, 30_000
ANSWERS = MemoryClass("answers about keys", 256 * MIB)
"""Those that wait for a slower server's."""

Answers = dict[str, dict[str, msgspec.Raw]]
"""By field and user. As text, since parsed JSON can take 25 times as much."""


def by_server(questions: Mapping[str, Q]) -> dict[str, dict[str, Q]]:
    """A malformed ID is left out. Another server can put one among a room's members."""
    if len(questions) > MAX_USERS:
        raise too_large(f"One request may name at most {MAX_USERS} users")
    grouped: dict[str, dict[str, Q]] = defaultdict(dict)
    for user_id, question in questions.items():
        if is_user_id(user_id):
            grouped[server_of(user_id)][user_id] = question
    return grouped


async def ask_peers(
    front: Front,
    path: str,
    bodies: dict[str, JsonObject],
    kind: type[msgspec.Struct],
    timeout_ms: int,
    is_shared: bool = False,
) -> tuple[Answers, JsonObject]:
    """What has the form of `kind`, and by server the `failures` of a client's reply.

    A server speaks only for the users it was asked about, who are all its own.
    """
    answers: Answers = {name: {} for name in kind.__struct_fields__}
    failures: JsonObject = {}
    turns = asyncio.Semaphore(MAX_AT_ONCE)
    timeout_s = min(max(timeout_ms, LEAST_TIMEOUT_MS), MAX_TIMEOUT_MS) / 1000

    async def ask(server: str, body: JsonObject) -> None:
        try:
            async with asyncio.timeout(timeout_s), turns:
                data = await remote(front).call_raw(
                    server, "POST", endpoint(path), body, is_shared=is_shared
                )
            if reservation.resize(reservation.size + len(data)):
                _add_asked(answers, _decode(server, data, kind, body), body)
            else:
                failures[server] = {"status": 503, "message": "There is no room for its answer"}
        except RemoteError as error:
            status = error.remote_status if isinstance(error, Refused) else 503
            failures[server] = {"status": status, "message": error.message}
        except TimeoutError:
            failures[server] = {"status": 503, "message": f"{server} did not answer in time"}

    if not bodies:
        return answers, failures
    with evictable() as evict, ANSWERS.reserve(party(), 1, evict) as reservation:
        await asyncio.gather(*[ask(server, body) for server, body in bodies.items()])
    return answers, failures


def _add_asked(answers: Answers, answer: msgspec.Struct, question: JsonObject) -> None:
    [asked] = question.values()
    for name, by_user in msgspec.structs.asdict(answer).items():
        for user_id in by_user.keys() & asked.keys():
            answers[name][user_id] = msgspec.Raw(msgspec.json.encode(by_user[user_id]))


def _decode(server: str, data: bytes, kind: type[T], question: JsonObject) -> T:
    """Each field of `kind` is by user. Users write their own keys, so a flaw costs only those."""
    with suppress(ValueError, RecursionError):
        return msgspec.json.decode(data, type=kind)
    try:
        answer = json.loads(data)  # Unlike msgspec, it reads half of a surrogate pair.
        sections = {name: answer.get(name, {}).items() for name in kind.__struct_fields__}
    except (ValueError, RecursionError, AttributeError) as error:
        raise Unreachable(server, f"The answer is malformed: {error}") from None
    [asked] = question.values()
    sound = kind()
    for name, entries in sections.items():
        for user_id, keys in entries:
            if user_id in asked:
                with suppress(ValueError, RecursionError):
                    one = msgspec.json.decode(json.dumps({name: {user_id: keys}}), type=kind)
                    getattr(sound, name).update(getattr(one, name))
    return sound
