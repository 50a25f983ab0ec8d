"""Receiving transactions."""

import orjson

from cairn.api.federation.auth import authenticate
from cairn.api.http import Reply, Request, route
from cairn.federation.transactions import MAX_EDUS, MAX_PDUS
from cairn.protocol.parsing import MAX_EVENT_BYTES
from cairn.services.federation.receiver import Receiver

MAX_TRANSACTION_BYTES = (MAX_PDUS + MAX_EDUS + 50) * MAX_EVENT_BYTES


@route("PUT", "/_matrix/federation/v1/send/{transaction_id}")
@route("PUT", "/_matrix/federation/v1/send/{transaction_id}/")
async def send(request: Request, transaction_id: str) -> Reply:
    signed = await authenticate(request, MAX_TRANSACTION_BYTES)
    results = await request.front.service(Receiver).receive(signed.origin, signed.content)
    return orjson.dumps({"pdus": results})
