"""Receiving transactions."""

import orjson

from cairn.api.federation.auth import Signed, check_signature, identify
from cairn.api.http import MAX_JSON_BYTES, Reply, Request, route
from cairn.federation.receive.front.receiver import Receiver
from cairn.federation.transactions import MAX_EDUS, MAX_PDUS
from cairn.protocol.parsing import MAX_EVENT_BYTES
from cairn.runtime.clock import now_ms

MAX_TRANSACTION_BYTES = (MAX_PDUS + MAX_EDUS + 50) * MAX_EVENT_BYTES


async def _for_servers_with_body(request: Request) -> tuple[Signed, bytes]:
    claim, key = await identify(request)
    body = await request.body(MAX_TRANSACTION_BYTES)
    return await check_signature(request, claim, key, body), body


def _queued_s(pdus: object) -> float:
    """A server fills a transaction only when it has a queue."""
    if not isinstance(pdus, list) or len(pdus) < MAX_PDUS or not isinstance(pdus[0], dict):
        return 0.0
    made_ms, now = pdus[0].get("origin_server_ts"), now_ms()
    return (now - made_ms) / 1000 if isinstance(made_ms, int) and 0 <= made_ms < now else 0.0


@route("PUT", "/_matrix/federation/v1/send/{transaction_id}", _for_servers_with_body)
@route("PUT", "/_matrix/federation/v1/send/{transaction_id}/", _for_servers_with_body)
async def send(request: Request, who: tuple[Signed, bytes], transaction_id: str) -> Reply:
    signed, body = who
    request.proven_sender = signed.origin
    request.queued_s = _queued_s(signed.content.get("pdus"))
    receiver = request.front.service(Receiver)
    if len(body) > MAX_JSON_BYTES:
        results = await receiver.receive_in_parts(signed.origin, body)
    else:
        results = await receiver.receive(signed.origin, signed.content)
    return orjson.dumps({"pdus": results})
