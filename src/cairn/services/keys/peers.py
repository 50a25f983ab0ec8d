"""Putting one question about keys to every server that has some of the users."""

import asyncio
from collections import defaultdict
from collections.abc import Mapping
from typing import TypeVar

from cairn.cluster.front import Front
from cairn.federation.client import endpoint
from cairn.federation.errors import Refused, RemoteError
from cairn.federation.outside import remote
from cairn.protocol.canonical import JsonObject
from cairn.protocol.errors import invalid_param, too_large
from cairn.protocol.identifiers import is_user_id, server_of

T = TypeVar("T")

MAX_USERS = 20_000
MAX_AT_ONCE = 200
DEFAULT_TIMEOUT_MS, LEAST_TIMEOUT_MS, MAX_TIMEOUT_MS = 10_000, 1000, 30_000


def by_server(questions: Mapping[str, T]) -> dict[str, dict[str, T]]:
    if len(questions) > MAX_USERS:
        raise too_large(f"One request may name at most {MAX_USERS} users")
    grouped: dict[str, dict[str, T]] = defaultdict(dict)
    for user_id, question in questions.items():
        if not is_user_id(user_id):
            raise invalid_param(f"{user_id[:255]!r} is not a user ID")
        grouped[server_of(user_id)][user_id] = question
    return grouped


async def ask_peers(
    front: Front,
    path: str,
    bodies: dict[str, JsonObject],
    kind: type[T],
    timeout_ms: int,
    is_shared: bool = False,
) -> tuple[dict[str, T], JsonObject]:
    """The answers, and the `failures` of a client's reply, each by server."""
    answers: dict[str, T] = {}
    failures: JsonObject = {}
    turns = asyncio.Semaphore(MAX_AT_ONCE)
    timeout_s = min(max(timeout_ms, LEAST_TIMEOUT_MS), MAX_TIMEOUT_MS) / 1000

    async def ask(server: str, body: JsonObject) -> None:
        try:
            async with asyncio.timeout(timeout_s), turns:
                answers[server] = await remote(front).call(
                    server, "POST", endpoint(path), kind, body, is_shared=is_shared
                )
        except RemoteError as error:
            status = error.remote_status if isinstance(error, Refused) else 503
            failures[server] = {"status": status, "message": error.message}
        except TimeoutError:
            failures[server] = {"status": 503, "message": f"{server} did not answer in time"}

    await asyncio.gather(*[ask(server, body) for server, body in bodies.items()])
    return answers, failures
