"""Receiving transactions."""

import orjson

from cairn.api.federation.auth import Signed, check_signature, identify
from cairn.api.http import MAX_JSON_BYTES, Reply, Request, route
from cairn.federation.receive.front.receiver import Receiver
from cairn.federation.transactions import MAX_EDUS, MAX_PDUS
from cairn.protocol.parsing import MAX_EVENT_BYTES

MAX_TRANSACTION_BYTES = (MAX_PDUS + MAX_EDUS + 50) * MAX_EVENT_BYTES


async def _for_servers_with_body(request: Request) -> tuple[Signed, bytes]:
    claim, key = await identify(request)
    body = await request.body(MAX_TRANSACTION_BYTES)
    return await check_signature(request, claim, key, body), body


@route("PUT", "/_matrix/federation/v1/send/{transaction_id}", _for_servers_with_body)
@route("PUT", "/_matrix/federation/v1/send/{transaction_id}/", _for_servers_with_body)
async def send(request: Request, who: tuple[Signed, bytes], transaction_id: str) -> Reply:
    signed, body = who
    request.proven_sender = signed.origin
    pdus = signed.content.get("pdus")
    request.has_queue = isinstance(pdus, list) and len(pdus) >= MAX_PDUS
    receiver = request.front.service(Receiver)
    if len(body) > MAX_JSON_BYTES:
        results = await receiver.receive_in_parts(signed.origin, body)
    else:
        results = await receiver.receive(signed.origin, signed.content)
    return orjson.dumps({"pdus": results})
