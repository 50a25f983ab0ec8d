"""From a request to a response: the one place where errors become HTTP."""

import logging
import math
from functools import partial

import msgspec

from cairn.api.admission import admitted, lane_of
from cairn.api.credentials import await_backup, changes_credentials
from cairn.api.http import Reply, Request, Response
from cairn.api.router import Router
from cairn.monitoring.activity import COUNTS
from cairn.net.http.connection import party_of
from cairn.net.http.request import WholeAnswer
from cairn.net.http.responses import Answer
from cairn.protocol.errors import MatrixError, retry_later
from cairn.runtime.clock import monotonic_s
from cairn.runtime.errors import Unavailable
from cairn.runtime.parties import act_for

logger = logging.getLogger(__name__)

UNAVAILABLE_RETRY_MS = 1000

_PROBES = ("/ready", "/health")
"""HAProxy checks these with OPTIONS, which is otherwise a browser's preflight."""
_CORS = [("access-control-allow-origin", "*")]
_JSON = [("content-type", "application/json"), ("cache-control", "no-store"), *_CORS]
_PREFLIGHT = [
    *_CORS,
    ("access-control-allow-methods", "GET, HEAD, POST, PUT, DELETE, OPTIONS"),
    ("access-control-allow-headers", "X-Requested-With, Content-Type, Authorization, Date"),
    ("access-control-max-age", "86400"),
]
_encode = msgspec.json.Encoder().encode


async def dispatch(router: Router, request: Request) -> Answer:
    if (method := request.method) == "OPTIONS":
        if request.path not in _PROBES:
            return 204, _PREFLIGHT, b""
        method = "GET"
    kind, began, needs_backup = "other", monotonic_s(), False
    act_for(party_of(request.peer_address()))
    try:
        route, arguments = router.find(method, request.path)
        kind = route.kind
        lane = None
        if method != "GET":
            needs_backup = changes_credentials(request.method, route.template, arguments)
            lane = lane_of(request)
        if lane is None:
            answer = answer_of(await route.endpoint(request, **arguments))
        else:
            handle = partial(route.endpoint, request, **arguments)
            answer = answer_of(await admitted(request, lane, handle))
    except MatrixError as error:
        answer = refusal(error)
    except Unavailable as error:
        logger.info("Asked for a retry of %s %s: %s", request.method, request.path, error)
        answer = refusal(retry_later("Part of the server is recovering", UNAVAILABLE_RETRY_MS))
    except Exception:
        # The query is left out, as it may hold an access token.
        logger.exception("Failed to answer %s %s", request.method, request.path)
        answer = refusal(MatrixError(500, "M_UNKNOWN", "Internal server error"))
    if needs_backup and (unsaved := await await_backup(request.front, route.template, answer[0])):
        answer = refusal(unsaved)
    COUNTS.requests[kind].note(max(0.0, monotonic_s() - began - request.sending_s), answer[0])
    return answer


def answer_of(reply: Reply) -> Answer:
    if isinstance(reply, bytes):
        return 200, _JSON, reply
    if isinstance(reply, Response):
        headers = [("content-type", reply.content_type), *_CORS, *reply.headers]
        return reply.status, headers, reply.body
    return 200, _JSON, _encode(reply)


def refusal(error: MatrixError) -> WholeAnswer:
    headers = _JSON
    if isinstance(wait_ms := error.extra.get("retry_after_ms"), int):
        headers = [
            *headers,
            ("retry-after", str(math.ceil(wait_ms / 1000))),
            ("access-control-expose-headers", "Retry-After"),
        ]
    # A step of interactive authentication is a refusal without a code.
    reason = {"errcode": error.errcode, "error": error.message} if error.errcode else {}
    return error.status, headers, _encode({**reason, **error.extra})
