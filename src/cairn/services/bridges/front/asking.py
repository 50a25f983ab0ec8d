"""Requests to bridges. The operator chose their addresses, so those may be private."""

import asyncio
import logging
from collections.abc import Iterable, Mapping, Sequence
from typing import Any, TypeVar
from urllib.parse import quote, urlencode

import msgspec
from yarl import URL

from cairn.accounts.bridges import Bridge
from cairn.accounts.users import read_account
from cairn.cluster.front import Front
from cairn.federation.errors import Unreachable
from cairn.federation.outside import web_within
from cairn.federation.web import Answer, WebClient
from cairn.protocol.canonical import JsonObject
from cairn.protocol.errors import MatrixError
from cairn.runtime.clock import monotonic_s
from cairn.services.bridges.front.registry import bridges_of

logger = logging.getLogger(__name__)

T = TypeVar("T")

QUERY_TIMEOUT_S, QUERY_TRIES, QUERY_REST_S = 20.0, 3, 0.5
"""The time is for all tries. A bridge may have to make a room before it answers."""
LOOKUP_TIMEOUT_S = 10.0
SHOWN_CHARACTERS = 1000


def _make_web(front: Front) -> WebClient:
    return web_within(front, ["0.0.0.0/0", "::/0"], "the bridge's url")


async def ask(
    front: Front,
    bridge: Bridge,
    method: str,
    path: Sequence[str],
    timeout_s: float,
    body: bytes | None = None,
    query: Mapping[str, list[str]] | None = None,
) -> Answer:
    """Any status is an answer, a redirect too. With none it raises `Unreachable`."""
    url = f"{bridge.url}/_matrix/app/v1/" + "/".join(quote(each, safe="") for each in path)
    url += f"?{urlencode(query, doseq=True)}" if query else ""
    headers = {"Authorization": f"Bearer {bridge.registration.hs_token}"}
    web = front.service(_make_web)
    return await web.fetch(
        method, URL(url, encoded=True), body, headers=headers, timeout_s=timeout_s
    )


async def ping(front: Front, bridge: Bridge, transaction_id: str | None) -> int:
    """Gives the milliseconds that it took."""
    if not bridge.url:
        raise MatrixError(400, "M_URL_NOT_SET", "This bridge's registration has no url")
    began_s = monotonic_s()
    body = msgspec.json.encode({} if transaction_id is None else {"transaction_id": transaction_id})
    try:
        answer = await ask(front, bridge, "POST", ["ping"], LOOKUP_TIMEOUT_S, body)
    except Unreachable as error:
        if monotonic_s() - began_s > 0.99 * LOOKUP_TIMEOUT_S:
            raise MatrixError(504, "M_CONNECTION_TIMEOUT", error.message) from error
        raise MatrixError(502, "M_CONNECTION_FAILED", error.message) from error
    if answer.status // 100 != 2:
        text = answer.body[:SHOWN_CHARACTERS].decode(errors="replace")
        details = {"status": answer.status, "body": text}
        raise MatrixError(502, "M_BAD_STATUS", f"The bridge answered {answer.status}", details)
    return int((monotonic_s() - began_s) * 1000)


async def ask_for_alias(front: Front, alias: str) -> bool:
    """For a local alias that does not exist. True if a bridge says that it has now made it."""
    bridges = [each for each in (await bridges_of(front)).listeners if alias in each.aliases]
    return await _is_made_by_any(front, bridges, ["rooms", alias])


async def ask_for_user(front: Front, user_id: str) -> bool:
    """The same for a user. A bridge that is away has no say, as it may only be asking itself."""
    bridges = [each for each in (await bridges_of(front)).listeners if each.has_user(user_id)]
    try:
        return await _is_made_by_any(front, bridges, ["users", user_id])
    except MatrixError:
        return False


async def can_be_invited(front: Front, user_id: str) -> bool:
    """Many bridges register a puppet only once they hear of its first invite."""
    if await front.cluster.call(read_account, user_id) is not None:
        return True
    await ask_for_user(front, user_id)
    is_reserved = (await bridges_of(front)).owner_of(user_id) is not None
    return is_reserved or await front.cluster.call(read_account, user_id) is not None


async def _is_made_by_any(front: Front, bridges: list[Bridge], path: list[str]) -> bool:
    deadline_s = monotonic_s() + QUERY_TIMEOUT_S
    for number in range(QUERY_TRIES):
        silent = []
        for bridge in bridges:
            try:
                left_s = max(QUERY_REST_S, deadline_s - monotonic_s())
                status = (await ask(front, bridge, "GET", path, left_s)).status
            except Unreachable:
                status = 500
            if status // 100 == 2:
                return True
            if status >= 500:
                silent.append(bridge)
        if not (bridges := silent):
            return False
        if number + 1 == QUERY_TRIES or monotonic_s() > deadline_s:
            break
        await asyncio.sleep(QUERY_REST_S)
    raise MatrixError(408, "M_UNKNOWN", "The bridge that has this name does not answer")


async def protocols(front: Front, wanted: str | None = None) -> dict[str, JsonObject]:
    """By name. Where bridges share one, the first describes it and all add their instances."""
    listeners = (await bridges_of(front)).listeners
    offered = [(b, p) for b in listeners for p in b.registration.protocols if wanted in (None, p)]
    answers = await asyncio.gather(
        *(_look_up(front, bridge, ["protocol", name], {}, JsonObject) for bridge, name in offered)
    )
    found: dict[str, JsonObject] = {}
    for (bridge, name), answer in zip(offered, answers, strict=True):
        if answer is not None:
            instances = found.setdefault(name, answer | {"instances": []})["instances"]
            instances += _with_instance_ids(bridge, answer.get("instances"))
    return found


def _with_instance_ids(bridge: Bridge, instances: Any) -> Iterable[JsonObject]:
    for each in instances if isinstance(instances, list) else ():
        if isinstance(each, dict):
            network = each.get("network_id")
            yield each | ({"instance_id": f"{bridge.id}|{network}"} if network else {})


async def look_up(
    front: Front, bridges: list[Bridge], path: list[str], query: Mapping[str, list[str]]
) -> list[JsonObject]:
    """Third-party users or locations, from all that answer."""
    asked = (_look_up(front, bridge, path, query, list[JsonObject]) for bridge in bridges)
    return [each for found in await asyncio.gather(*asked) for each in found or ()]


async def _look_up(
    front: Front, bridge: Bridge, path: list[str], query: Mapping[str, list[str]], kind: type[T]
) -> T | None:
    try:
        answer = await ask(
            front, bridge, "GET", ["thirdparty", *path], LOOKUP_TIMEOUT_S, None, query
        )
        return msgspec.json.decode(answer.body, type=kind) if answer.status == 200 else None
    except (Unreachable, msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        logger.info("The bridge %s did not answer a look-up: %s", bridge.id, error)
        return None
