"""Blocking HTTP: one connection a request, and servers that answer from threads."""

import http.client
import http.server
import json
import sys
import threading
import time
import traceback
from contextlib import closing
from types import SimpleNamespace

from sim.matrix.signing import canonical

V3 = "/_matrix/client/v3"
JSON = "application/json"


def raw(address, method, path, data=None, headers=None, timeout=90):
    """The status, the body and the headers. `address` is a host and port, or a loopback port."""
    host, port = ("127.0.0.1", address) if isinstance(address, int) else address
    with closing(http.client.HTTPConnection(host, port, timeout=timeout)) as link:
        link.request(method, path, data, headers or {})
        reply = link.getresponse()
        return reply.status, reply.read(), reply.headers


def call(address, method, path, body=None, auth=None, timeout=90):
    """The status, and the body: parsed if it is JSON. `auth` is a token or a whole header."""
    data = body if body is None or isinstance(body, bytes) else canonical(body)
    headers = {"Authorization": auth if " " in auth else f"Bearer {auth}"} if auth else {}
    path = path if path.startswith("/_") else V3 + path
    status, reply, replied = raw(address, method, path, data, headers, timeout)
    is_json = "json" in replied.get("Content-Type", "")
    return status, json.loads(reply or "{}") if is_json else reply


def may_retry(status):
    """Status 0 stands for a lost connection or a timeout."""
    return status in (0, 429) or status >= 500


class Listener:
    """An HTTP server that ends with the test, and keeps a log. With `tls`, the servers trust it."""

    def __init__(self, world, tls=True, host="127.0.0.1"):
        listener, self.log = self, []
        context = world.authority.issue(host).server_context() if tls else None

        class Handler(http.server.BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"
            disable_nagle_algorithm = True

            def setup(self):
                if context:
                    self.request = context.wrap_socket(self.request, server_side=True)
                super().setup()

            def serve(self):
                listener._serve(self)

            do_GET = do_PUT = do_POST = serve

            def log_message(self, *_):
                pass

        def report(*_):
            if not isinstance(sys.exc_info()[1], OSError):
                traceback.print_exc()

        server = http.server.ThreadingHTTPServer((host, 0), Handler)
        server.handle_error = report
        self.own_port, self.name = server.server_port, f"{host}:{server.server_port}"
        threading.Thread(target=server.serve_forever, args=[0.1], daemon=True).start()
        world.listeners.callback(server.server_close)
        world.listeners.callback(server.shutdown)

    def respond(self, request):
        """A status, a body and its type, or None to hang up."""
        raise NotImplementedError

    def sends(self, since=0.0):
        """The federation transactions that it has answered."""
        return [each for each in list(self.log) if each.is_send and each.at >= since]

    def _serve(self, handler):
        signed = handler.headers.get("Authorization", "")
        request = SimpleNamespace(
            method=handler.command,
            path=handler.path,
            headers=handler.headers,
            body=handler.rfile.read(int(handler.headers.get("Content-Length", 0))),
            at=time.time(),
            port=handler.client_address[1],
            is_send="/federation/v1/send/" in handler.path,
            origin=signed.partition("origin=")[2].partition(",")[0].strip('"'),
        )
        if (answer := self.respond(request)) is None:
            handler.close_connection = True
            return
        request.status, request.reply, kind = answer
        self.log.append(request)
        handler.send_response(request.status)
        handler.send_header("Content-Type", kind)
        handler.send_header("Content-Length", len(request.reply))
        handler.end_headers()
        handler.wfile.write(request.reply)


class Gate(Listener):
    """A server's reverse proxy. `rule(request)` may wait, or give a status to answer with."""

    def __init__(self, world, port):
        self.target = port
        self.open()
        super().__init__(world)

    def open(self):
        self.rule = lambda request: None

    def respond(self, request):
        if status := self.rule(request):
            return status, b'{"errcode":"M_UNKNOWN","error":"Proxy"}', JSON
        kept = [name for name in ("Authorization", "Content-Type") if name in request.headers]
        headers = {name: request.headers[name] for name in kept}
        try:
            status, body, replied = raw(
                self.target, request.method, request.path, request.body or None, headers
            )
        except (OSError, http.client.HTTPException):
            return 502, b"{}", JSON
        return status, body, replied.get("Content-Type", JSON)
