"""The router, the error mapping and the HTTP server, on real sockets with made-up routes."""

import asyncio
import json
import os
import re
import socket
import ssl

import aiohttp
import pytest

from cairn.api.http import Response
from cairn.api.router import Router
from cairn.protocol.errors import MatrixError, retry_later
from cairn.runtime.errors import Unavailable
from tests.rigs.http import bare_server, forwarding
from tests.rigs.waiting import eventually

V3 = "/_matrix/client/v3"


def named(name):
    async def endpoint(request, **arguments):
        return {"name": name, **arguments}

    return endpoint


TEMPLATES = [
    f"{V3}/rooms/{{room}}/state",
    f"{V3}/rooms/{{room}}/state/{{kind}}/{{key}}",
    f"{V3}/profile/{{user}}/displayname",
    f"{V3}/profile/{{who}}/{{field}}",
    f"{V3}/pushrules/global/{{kind}}",
    f"{V3}/pushrules/{{scope}}/{{kind}}/{{rule}}",
]


@pytest.mark.parametrize(
    ("path", "index", "arguments"),
    [
        (f"{V3}/rooms/%21a%2Fb/state", 0, {"room": "!a/b"}),
        ("/_matrix/client/r0/rooms/r/state/", 0, {"room": "r"}),
        (f"{V3}/rooms/r/state/t/", 1, {"room": "r", "kind": "t", "key": ""}),
        (f"{V3}/profile/a+b/displayname", 2, {"user": "a+b"}),
        (f"{V3}/profile/%C3%A9/other", 3, {"who": "é", "field": "other"}),
        (f"{V3}/pushrules/global/k/r", 5, {"scope": "global", "kind": "k", "rule": "r"}),
    ],
)
def test_paths_find_their_routes(path, index, arguments):
    route, found = Router(("GET", each, named(each)) for each in TEMPLATES).find("GET", path)
    assert (route.template, found) == (TEMPLATES[index], arguments)


@pytest.mark.parametrize(
    ("method", "path", "status"),
    [
        ("GET", "/", 404),
        ("GET", "", 404),
        ("GET", f"{V3}/rooms//state", 404),
        ("GET", f"{V3}/rooms/r/state/a/b/c", 404),
        ("POST", f"{V3}/rooms/r/state", 405),
        ("GET", f"{V3}/rooms/%FF/state", 400),
    ],
)
def test_other_paths_are_refused(method, path, status):
    with pytest.raises(MatrixError) as refusal:
        Router(("GET", each, named(each)) for each in TEMPLATES).find(method, path)
    assert refusal.value.status == status


def test_two_handlers_for_one_path_are_a_mistake():
    with pytest.raises(ValueError, match="two handlers"):
        Router([("GET", "/{a}", named(1)), ("GET", "/{b}", named(2))])


TRUST = ssl.create_default_context()


@pytest.fixture(params=["http", "https", "forwarded"])
async def serve(request, authority):
    identity = authority.issue()
    tls = (identity.certificate, identity.key) if request.param != "http" else None
    TRUST.load_verify_locations(authority.certificate)
    servers = []

    def start(method, path, endpoint):
        listener = socket.create_server(("127.0.0.1", 0))
        port = listener.getsockname()[1]
        servers.append(bare_server([(method, path, endpoint)]))
        servers[-1].serve(listener, tls)
        if request.param == "forwarded":
            port = forward_to(servers[-1])
        return f"{'https' if tls else 'http'}://127.0.0.1:{port}{path}"

    start.servers = servers
    async with forwarding() as forward_to:
        yield start
        for server in servers:
            await server.drain(1)


async def test_a_shared_listener_never_blocks_while_another_front_starts():
    """The flag belongs to every copy, and a front that accepted then would stop altogether."""
    with socket.create_server(("127.0.0.1", 0)) as in_use:
        in_use.setblocking(False)
        server = bare_server()
        server.serve(socket.socket(fileno=os.dup(in_use.fileno())), None)
        assert not os.get_blocking(in_use.fileno())
        await server.drain(1)


async def fetch(method, url, **options):
    async with (
        aiohttp.ClientSession() as session,
        session.request(method, url, ssl=TRUST, **options) as response,
    ):
        return response.status, response.headers, await response.read()


@pytest.mark.parametrize(
    ("error", "status", "code", "retry_after"),
    [
        (retry_later("Slow down", 1500), 429, "M_LIMIT_EXCEEDED", "2"),
        (Unavailable("secret detail"), 429, "M_LIMIT_EXCEEDED", "1"),
        (KeyError("secret detail"), 500, "M_UNKNOWN", None),
    ],
)
async def test_errors_become_matrix_errors(serve, caplog, error, status, code, retry_after):
    async def fail(request):
        raise error

    found, headers, body = await fetch("GET", serve("GET", "/x", fail) + "?access_token=secret")
    assert (found, json.loads(body)["errcode"]) == (status, code)
    assert headers.get("retry-after") == retry_after
    assert headers["access-control-allow-origin"] == "*"
    assert b"secret" not in body
    assert "access_token" not in caplog.text


async def test_a_path_arrives_as_it_was_sent_and_is_decoded_once(serve):
    async def echo(request, key):
        return [request.path, request.query_string, key, request.peer_address()]

    url = serve("GET", "/{key}", echo).replace("{key}", "a%2Fb%2521%3a?x=%21")
    reader, writer = await connect(url, "GET", "X-Forwarded-For: 192.0.2.1, 192.0.2.2\r\n")
    reply = (await reader.readuntil(b'"]')).partition(b"\r\n\r\n")[2]
    writer.close()
    peer = "127.0.0.1" if url.startswith("https") else "192.0.2.2"
    assert json.loads(reply) == ["/a%2Fb%2521%3a", "x=%21", "a/b%21:", peer]


async def test_a_body_that_is_cut_short_is_never_taken_for_whole(serve):
    started, outcome = asyncio.Event(), asyncio.Future()

    async def upload(request):
        started.set()
        try:
            outcome.set_result(await request.body())
        except MatrixError as error:
            outcome.set_result(error.status)
        return {}

    _, writer = await connect(serve("PUT", "/x", upload), "PUT", "Content-Length: 10\r\n")
    writer.write(b"half")
    await started.wait()
    writer.close()
    assert await outcome == 400


async def test_a_preflight_runs_no_handler(serve):
    status, headers, _ = await fetch("OPTIONS", serve("GET", "/x", None))
    assert status == 204
    assert "Authorization" in headers["access-control-allow-headers"]


async def test_bodies_past_the_limit_are_refused_without_being_read(serve):
    async def measure(request):
        return {"size": len(await request.body(1000)), "again": len(await request.body())}

    async def pieces(count):
        for _ in range(count):
            yield bytes(100)

    url = serve("PUT", "/x", measure)
    for data, size in ((bytes(1000), 1000), (pieces(10), 1000), (None, 0)):
        assert json.loads((await fetch("PUT", url, data=data))[2]) == {"size": size, "again": size}
    assert (await fetch("PUT", url, data=pieces(11)))[0] == 413
    reader, writer = await connect(url, "PUT", "Content-Length: 1000000000000\r\n")
    assert b"413" in await reader.readline()
    writer.close()


async def connect(url, method, headers=""):
    address, _, path = url.partition("//")[2].partition("/")
    tls = TRUST if url.startswith("https") else None
    reader, writer = await asyncio.open_connection(*address.split(":"), ssl=tls)
    writer.write(f"{method} /{path} HTTP/1.1\r\nHost: x\r\n{headers}\r\n".encode())
    return reader, writer


@pytest.mark.parametrize(
    ("method", "path", "is_cancelled"),
    [
        ("GET", f"{V3}/sync", True),
        ("POST", "/_matrix/client/unstable/org.matrix.simplified_msc3575/sync", True),
        ("PUT", f"{V3}/rooms/room/send/m.room.message/sync", False),
        ("POST", f"{V3}/createRoom", False),
    ],
)
async def test_only_a_read_is_cancelled_when_its_client_leaves(serve, method, path, is_cancelled):
    started, outcome = asyncio.Event(), asyncio.Future()

    async def park(request):
        started.set()
        try:
            await asyncio.sleep(30 if is_cancelled else 0.5)
        finally:
            outcome.set_result(bool(asyncio.current_task().cancelling()))
        return {}

    _, writer = await connect(serve(method, path, park), method)
    await started.wait()
    writer.close()
    assert await outcome == is_cancelled


async def test_a_stream_waits_for_its_reader_and_ends_with_it(serve):
    made, ended = 0, asyncio.Event()

    async def endless():
        nonlocal made
        try:
            while made < 1000:
                made += 1
                yield bytes(1 << 20)
        finally:
            ended.set()

    async def download(request):
        return Response(endless())

    _, writer = await connect(serve("GET", "/x", download), "GET")
    await eventually(lambda: made)
    await asyncio.sleep(1)
    assert made < 100
    writer.transport.abort()
    await ended.wait()
    assert made < 100


async def test_a_stream_that_fails_does_not_pass_for_whole(serve):
    async def broken():
        yield b"first"
        raise Unavailable("gone")

    async def download(request):
        return Response(broken())

    with pytest.raises(aiohttp.ClientError):
        await fetch("GET", serve("GET", "/x", download))


async def test_draining_finishes_open_requests(serve):
    started = asyncio.Event()

    async def slow(request):
        started.set()
        await asyncio.sleep(0.3)
        return b"{}"

    reply = asyncio.create_task(fetch("GET", url := serve("GET", "/x", slow)))
    await started.wait()
    await serve.servers.pop().drain(10)
    assert (await reply)[0] == 200
    with pytest.raises(aiohttp.ClientConnectionError):
        await fetch("GET", url)


async def echo_body(request):
    await asyncio.sleep(request.count("ms", 0) / 1000)
    return b"<%b|%b>" % (await request.body(), (request.header("x-note") or "").encode())


async def test_pipelined_requests_are_answered_in_order_and_share_nothing(serve):
    url = serve("PUT", "/x", echo_body) + "?ms=100"
    reader, writer = await connect(url, "PUT", "Transfer-Encoding: chunked\r\n")
    writer.write(b"3\r\none\r\n0\r\nX-Note: trailer\r\n\r\n")
    writer.write(b"PUT /x HTTP/1.1\r\nContent-Length: 3\r\nConnection: close\r\n\r\ntwo")
    replies = await reader.read()
    assert replies.index(b"<one|>") < replies.index(b"<two|>")
    writer.close()


@pytest.mark.parametrize(
    "headers",
    [
        "Content-Length: 3\r\nTransfer-Encoding: chunked\r\n",
        "Content-Length: 3\r\nContent-Length: 4\r\n",
        "Content-Length: -1\r\n",
        "Connection: upgrade\r\nUpgrade: h2c\r\nContent-Length: 3\r\n"
        "Transfer-Encoding: chunked\r\n",
        f"X-Note: {'a' * 200_000}\r\n",
        f"Content-Length: {'0' * 5000}\r\n",
        "".join(f"X-{number}: 1\r\n" for number in range(101)),
    ],
    ids=range(7),
)
async def test_an_ambiguous_or_huge_head_reaches_no_handler(serve, headers):
    reader, writer = await connect(serve("PUT", "/x", None), "PUT", headers)
    assert (await reader.readline()).split()[1] in (b"400", b"431")
    writer.close()


@pytest.mark.parametrize(
    "rest",
    [b"Content-Length: 3\r\n\r\none", b"Transfer-Encoding: chunked\r\n\r\n3\r\none\r\n0\r\n\r\n"],
)
async def test_an_offer_to_upgrade_is_ignored(serve, rest):
    reader, writer = await connect(serve("PUT", "/x", echo_body), "PUT")
    for _ in range(2):
        writer.write(b"PUT /x HTTP/1.1\r\nConnection: Upgrade, HTTP2-Settings\r\nUpgrade: h2c\r\n")
        writer.write(b"HTTP2-Settings: AAEAAEAA\r\nX-Note: n\r\n" + rest)
        assert b"400" not in await reader.readuntil(b"<one|n>")
    writer.close()


@pytest.mark.parametrize("count", [1, 3000])
async def test_any_number_of_pipelined_requests_are_answered_before_a_malformed_one(serve, count):
    reader, writer = await connect(serve("PUT", "/x", echo_body), "PUT")
    request = b"PUT /x HTTP/1.1\r\nContent-Length: 4\r\n\r\n%04d"
    writer.write(b"".join(request % number for number in range(count)) + b"nonsense\r\n\r\n")
    replies = await reader.read()
    assert re.findall(rb"<(\d+)\|>", replies) == [b"%04d" % number for number in range(count)]
    assert replies.rpartition(b">")[2].startswith(b"HTTP/1.1 400 ")
    writer.close()


async def test_an_unsupported_endpoint_says_so(serve):
    status, _, body = await fetch("GET", serve("GET", "/x", None) + "yz?access_token=secret")
    reason = "This server does not support that feature (GET /xyz)."
    assert (status, json.loads(body)) == (404, {"errcode": "M_UNRECOGNIZED", "error": reason})


async def test_a_client_that_waits_for_leave_to_send_gets_it(serve):
    url = serve("PUT", "/x", echo_body)
    assert (await fetch("PUT", url, data=b"late", expect100=True))[2] == b"<late|>"


async def test_an_upload_waits_for_its_handler(serve):
    proceed = asyncio.Event()

    async def upload(request):
        await proceed.wait()
        assert 0 < request.unread_bytes < 1 << 20
        return [sum([len(chunk) async for chunk in request.chunks()])]

    size = 64 << 20
    reader, writer = await connect(serve("PUT", "/x", upload), "PUT", f"Content-Length: {size}\r\n")
    writer.write(bytes(size))
    await asyncio.sleep(0.3)
    proceed.set()
    assert (await reader.readuntil(b"]")).endswith(b"[%d]" % size)
    writer.close()


async def test_a_header_cannot_add_another(serve):
    async def download(request):
        return Response(b"", headers=[("x-name", "a\r\nset-cookie: b")])

    with pytest.raises(aiohttp.ClientError):
        await fetch("GET", serve("GET", "/x", download))


@pytest.mark.parametrize("serve", ["https"], indirect=True)
@pytest.mark.parametrize("piece", [1, 1000, 1 << 20])
async def test_tls_records_may_be_split_anywhere_and_end_with_a_farewell(serve, piece):
    url, body = serve("PUT", "/x", echo_body), bytes(range(256)) * (2 if piece == 1 else 300)
    reader, writer = await asyncio.open_connection(*url.split("/")[2].split(":"))
    incoming, outgoing, replies = ssl.MemoryBIO(), ssl.MemoryBIO(), b""
    tls = TRUST.wrap_bio(incoming, outgoing, server_hostname="127.0.0.1")

    async def insist(step):
        while True:
            try:
                return step()
            except ssl.SSLWantReadError:
                while data := outgoing.read(piece):
                    writer.write(data)
                    await asyncio.sleep(0)
                data = await reader.read(1 << 16)
                assert data, "It ended without a farewell"
                incoming.write(data)

    await insist(tls.do_handshake)
    head = b"PUT /x HTTP/1.1\r\nConnection: close\r\nContent-Length: %d\r\n\r\n" % len(body)
    tls.write(head + body)
    while record := await insist(tls.read):
        replies += record
    writer.close()
    assert replies.endswith(b"<%b|>" % body)


@pytest.mark.parametrize("serve", ["https"], indirect=True)
async def test_plain_text_on_the_tls_port_reaches_no_handler(serve, caplog):
    reader, writer = await connect(serve("GET", "/x", None).replace("https", "http"), "GET")
    assert b"HTTP" not in await reader.read()
    writer.close()
    assert not caplog.records
