"""How a front shares its time and its memory among requests, on real sockets."""

import asyncio
import math
import socket
from types import SimpleNamespace

import pytest

from cairn.api import http
from cairn.api.http import Response
from cairn.net.http import admission_queue, body_window, connection, request, server, turns
from cairn.net.http.connection import CONNECTIONS, INPUT, OUTPUT
from cairn.runtime.memory import MIB
from cairn.runtime.places import CLIENT_PATIENCE_S
from cairn.services.signon.settings import TOKEN_PATH
from tests.rigs.http import bare_server
from tests.rigs.waiting import eventually

SHARE = body_window.WINDOW_BYTES // 4
KEY_QUERY = "/_matrix/client/v3/keys/query"


@pytest.fixture
async def serve():
    """Gives a function that connects. Each party calls from a loopback address of its own."""
    servers, writers = [], []

    def start(endpoint):
        routes = [
            (method, path, endpoint)
            for method in ("GET", "PUT", "POST")
            for path in ("/x", "/_matrix/client/v3/sync", KEY_QUERY, TOKEN_PATH)
        ]
        listener = socket.create_server(("127.0.0.1", 0), backlog=1000)
        address = listener.getsockname()
        servers.append(bare_server(routes))
        servers[-1].serve(listener, None)

        async def connect(party=1):
            local = (f"127.0.0.{party}", 0)
            reader, writer = await asyncio.open_connection(*address, local_addr=local)
            writers.append(writer)
            return reader, writer

        connect.server = servers[-1]
        return connect

    yield start
    for writer in writers:
        writer.transport.abort()
    for each in servers:
        await each.drain(1)
    await eventually(lambda: INPUT.used_bytes == OUTPUT.used_bytes == CONNECTIONS.used_bytes == 0)


def put(size, sent=None, target=b"/x"):
    head = b"PUT %b HTTP/1.1\r\nContent-Length: %d\r\n\r\n" % (target, size)
    return head + bytes(size if sent is None else sent)


async def status_of(reader):
    head = await asyncio.wait_for(reader.readuntil(b"\r\n\r\n"), 20)
    return int(head.split()[1])


async def measure(request):
    return [len(await request.body(16 * MIB))]


def shrink(monkeypatch, memory, size):
    monkeypatch.setattr(memory, "limit_bytes", size)
    monkeypatch.setattr(memory, "owner_bytes", size)


@pytest.mark.parametrize("parties", [1, 10])
async def test_unfinished_bodies_are_bounded_and_keep_nobody_else_out(serve, parties):
    connect, hoarders = serve(measure), []
    for number in range(20):
        hoarders.append(await connect(2 + number % parties))
        hoarders[-1][1].write(put(16 * MIB - 2000, sent=10))
    await eventually(lambda: sum(bool(reader._buffer) for reader, _ in hoarders) == 12)
    assert INPUT.limit_bytes - MIB < INPUT.used_bytes <= INPUT.limit_bytes
    assert {await status_of(reader) for reader, _ in hoarders if reader._buffer} == {429}
    reader, writer = await connect()
    writer.write(put(MIB))
    assert await status_of(reader) == 200


async def test_unfinished_heads_are_bounded(serve, monkeypatch):
    shrink(monkeypatch, INPUT, MIB)
    connect = serve(measure)
    streams = [await connect(2) for _ in range(30)]
    for _, writer in streams:
        writer.write(b"GET /x HTTP/1.1\r\nX-Note: " + b"a" * 100_000)
    await eventually(lambda: sum(bool(reader._buffer) for reader, _ in streams) >= 20)
    assert {await status_of(reader) for reader, _ in streams if reader._buffer} == {429}


async def test_a_body_that_trickles_is_cut_off_at_its_deadline(serve, monkeypatch):
    monkeypatch.setattr(request, "PATIENCE_S", 0.2)
    monkeypatch.setattr(server, "SWEEP_INTERVAL_S", 0.05)
    _, writer = await serve(measure)()
    writer.write(put(MIB, sent=1))
    await eventually(lambda: INPUT.used_bytes)
    await eventually(lambda: writer.write(b" ") or not INPUT.used_bytes)


async def test_slow_readers_are_bounded_and_keep_nobody_else_out(serve, monkeypatch):
    async def download(request):
        asked.append(request)
        return Response(bytes(request.count("size", 0)))

    shrink(monkeypatch, OUTPUT, 70 * MIB)
    connect, asked = serve(download), []
    for _ in range(6):
        (await connect(2))[1].write(b"GET /x?size=%d HTTP/1.1\r\n\r\n" % (32 * MIB))
    await eventually(lambda: len(asked) == 6 and len(connect.server.connections) == 2)
    reader, writer = await connect()
    for size in (16 * MIB, 1):
        writer.write(b"GET /x?size=%d HTTP/1.1\r\n\r\n" % size)
        assert await status_of(reader) == 200
        await reader.readexactly(size)
    assert OUTPUT.used_bytes < 33 * MIB


async def test_idle_connections_give_way_to_another_party(serve, monkeypatch):
    shrink(monkeypatch, CONNECTIONS, 10 * connection.CONNECTION_BYTES)
    connect = serve(measure)
    for _ in range(30):
        await connect(2)
    reader, writer = await connect()
    writer.write(put(1))
    assert await status_of(reader) == 200
    assert len(connect.server.connections) == 10


async def test_bodies_past_the_window_wait_and_one_sender_cannot_take_it_all(serve, monkeypatch):
    async def work(request):
        name = request.param("name")
        request.sender, arrived[name] = name[0], request
        await request.body(16 * MIB)
        inside[name] = asyncio.Event()
        await inside[name].wait()
        return {}

    monkeypatch.setattr(body_window, "STALLED_AFTER_S", math.inf)
    connect, inside, arrived = serve(work), {}, {}
    for name in ["a1", "a2", "b", "c", "d", "e", "f"]:
        (await connect())[1].write(put(3 * SHARE, target=b"/x?name=" + name.encode()))
        await eventually(lambda name=name: name in arrived and arrived[name].is_whole)
    assert list(inside) == ["a1", "b", "c", "d"]
    for leaving, entering in [("b", "e"), ("a1", "a2"), ("c", "f")]:
        before = set(inside)
        inside[leaving].set()
        await eventually(lambda before=before: set(inside) - before)
        assert set(inside) - before == {entering}
    for event in inside.values():
        event.set()


async def test_a_heavy_read_gives_way_when_waiting_bodies_fill_all_the_room(serve, monkeypatch):
    async def work(request):
        if len(await request.body()) == MIB:
            inside.append(request)
            await asyncio.Event().wait()
        return {}

    monkeypatch.setattr(body_window, "STALLED_AFTER_S", 0)
    connect, inside = serve(work), []
    room = body_window.WINDOW_BYTES + body_window.BYPASS_BYTES
    hoarders = [await connect(2 + number) for number in range(room // MIB)]
    for _, writer in hoarders:
        writer.write(put(MIB, target=KEY_QUERY.encode()).replace(b"PUT", b"POST"))
    await eventually(lambda: len(inside) == len(hoarders))
    reader, writer = await connect()
    writer.write(put(9000, target=KEY_QUERY.encode()).replace(b"PUT", b"POST"))
    assert await status_of(reader) == 200
    await eventually(lambda: any(reader._buffer for reader, _ in hoarders))
    assert [await status_of(reader) for reader, _ in hoarders if reader._buffer] == [429]
    for _, writer in hoarders:
        writer.close()
    await eventually(lambda: not inside[0].lane.inside)


async def test_bodies_that_pass_a_stalled_window_are_not_parsed_in_one_turn(serve, monkeypatch):
    async def work(request):
        arrived.append(request)
        await request.body()
        parsed_by_turn[-1] += 1
        await may_end.wait()
        return {}

    monkeypatch.setattr(body_window, "STALLED_AFTER_S", math.inf)
    connect, arrived, parsed_by_turn, may_end = serve(work), [], [0], asyncio.Event()
    for party in range(2, 32):
        (await connect(party))[1].write(put(MIB))
    await eventually(lambda: sum(each.is_whole for each in arrived) == 30 and parsed_by_turn == [8])
    monkeypatch.setattr(body_window, "STALLED_AFTER_S", 0)
    while sum(parsed_by_turn) < 30:
        parsed_by_turn += [0] * bool(parsed_by_turn[-1])
        await asyncio.sleep(0)
    may_end.set()
    assert max(parsed_by_turn[1:]) == 1


@pytest.mark.parametrize(
    "rest",
    [
        b"Cookie: %b" % (b"a" * 20_000),
        b"Cookie: %b\r\n\r\n" % (b"a" * 20_000),
        b"Content-Length: 20000\r\n\r\n",
    ],
    ids=["unfinished head", "large head", "large body"],
)
async def test_a_refresh_that_finds_no_room_gets_no_4xx(serve, monkeypatch, rest):
    shrink(monkeypatch, INPUT, 1)
    reader, writer = await serve(measure)()
    writer.write(b"POST %b HTTP/1.1\r\n%b" % (TOKEN_PATH.encode(), rest))
    assert await status_of(reader) == 503


async def test_a_body_is_refused_only_at_its_deadline(serve, monkeypatch):
    async def work(request):
        await request.body(SHARE)
        inside.append(request)
        await may_end.wait()
        return {}

    connect, inside, may_end = serve(work), [], asyncio.Event()
    (first, writer), (second, other) = await connect(), await connect()
    writer.write(put(SHARE))
    await eventually(lambda: inside)
    monkeypatch.setattr(request, "PATIENCE_S", 0.5)
    other.write(put(20_000))
    assert await status_of(second) == 429
    may_end.set()
    assert await status_of(first) == 200


async def offer_at_once(serve, monkeypatch, requests, waited_s=0, credentials=None):
    """Each handler takes `us` on a made-up clock. Gives the requests as started, with the turn."""
    now_s, turn, started = 0.0, 0, []
    monkeypatch.setattr(server, "monotonic_s", lambda: now_s)
    monkeypatch.setattr(request, "monotonic_s", lambda: 1e9)
    monkeypatch.setattr(admission_queue, "monotonic_s", lambda: 1e9 + waited_s)

    async def work(request):
        nonlocal now_s
        started.append((turn, request))
        if request.flag("later"):
            await asyncio.sleep(0)
        now_s += request.count("us", 0) / 1e6
        return {}

    connect = serve(work)
    streams = [await connect(party) for party, _ in requests]
    await eventually(lambda: len(connect.server.connections) == len(requests))
    for n, ((_, writer), (_, line)) in enumerate(zip(streams, requests, strict=True)):
        header = b"Authorization: %b\r\n" % credentials[n] if credentials else b""
        writer.write(line + b" HTTP/1.1\r\n%b\r\n" % header)
    while len(started) < len(requests):
        turn += 1
        await asyncio.sleep(0)
    return started


async def test_a_turn_starts_few_requests_and_writes_go_ahead_of_reads(serve, monkeypatch):
    requests = [(1, b"GET /x?us=1000"), (1, b"PUT /x?us=1000")] * 150
    started = await offer_at_once(serve, monkeypatch, requests)
    turns = [turn for turn, _ in started]
    assert max(map(turns.count, set(turns))) <= admission_queue.TURN_S * 1000 + 1
    assert {each.method for _, each in started[-50:]} == {"GET"}


@pytest.mark.parametrize(("poll_us", "fewest", "most"), [(4000, 120, 180), (12_000, 35, 75)])
async def test_polls_get_their_share_of_the_time_however_costly_they_turn_out(
    serve, monkeypatch, poll_us, fewest, most
):
    poll = b"GET /_matrix/client/v3/sync?later=true&us=%d" % poll_us
    requests = [(1, b"PUT /x?us=2000")] * 300 + [(1, poll)] * 200
    methods = [each.method for _, each in await offer_at_once(serve, monkeypatch, requests)]
    assert fewest <= 200 - methods[::-1].index("PUT") <= most


@pytest.mark.parametrize(
    ("waited_s", "fewest", "most"),
    [(0, 120, 180), (2, 10, 40), (admission_queue.LONGEST_DEFERRAL_S + 1, 120, 180)],
)
async def test_polls_give_way_to_writes_that_have_waited_but_not_for_ever(
    serve, monkeypatch, waited_s, fewest, most
):
    requests = [(1, b"PUT /x?us=1000")] * 150 + [(1, b"GET /_matrix/client/v3/sync?us=1000")] * 300
    started = await offer_at_once(serve, monkeypatch, requests, waited_s)
    methods = [each.method for _, each in started]
    assert fewest <= 300 - methods[::-1].index("PUT") <= most


@pytest.mark.parametrize(
    ("timeout_ms", "waited_s", "left_s"), [(30_000, 20, 10), (30_000, 40, 0.001), (0, 20, 0)]
)
async def test_the_wait_for_a_turn_is_part_of_a_polls_timeout(
    serve, monkeypatch, timeout_ms, waited_s, left_s
):
    poll = b"GET /_matrix/client/v3/sync?timeout=%d" % timeout_ms
    [(_, started)] = await offer_at_once(serve, monkeypatch, [(1, poll)])
    monkeypatch.setattr(http, "monotonic_s", lambda: started.arrived_s + waited_s)
    assert started.poll_timeout_s() == left_s


async def test_one_partys_flood_does_not_queue_anothers_request(serve, monkeypatch):
    requests = [(2, b"PUT /x?us=1000")] * 200 + [(1, b"PUT /x?us=1000")]
    started = await offer_at_once(serve, monkeypatch, requests)
    assert [each.peer_address() for _, each in started].index("127.0.0.1") < 30


BEARERS = b"Bearer flood", b"Bearer other"
SERVERS = b'X-Matrix origin="flood",sig="%d"', b'X-Matrix origin="other",sig="%d"'


@pytest.mark.parametrize(("party", "senders"), [(2, BEARERS), (1, BEARERS), (1, SERVERS)])
async def test_a_flood_of_costly_requests_gets_half_the_time_even_at_the_same_address(
    serve, monkeypatch, party, senders
):
    requests = [(party, b"PUT /x?later=true&us=20000")] * 100 + [(1, b"PUT /x?us=900")] * 100
    credentials = [senders[n // 100].replace(b"%d", b"%d" % n) for n in range(200)]
    started = await offer_at_once(serve, monkeypatch, requests, credentials=credentials)
    costs = [each.count("us", 0) for _, each in started]
    while_both_wait = costs[costs.index(900) : 200 - costs[::-1].index(900)]
    assert 3 <= while_both_wait.count(20_000) <= 12


async def test_requests_keep_their_share_of_a_loop_whose_passes_other_work_stretches(monkeypatch):
    now_s, started, lane = 0.0, [], admission_queue.Lane("stretched", 1)

    def start(each):
        lane.used_s += 0.001
        started.append(each)

    monkeypatch.setattr(admission_queue, "monotonic_s", lambda: now_s)
    queue = admission_queue.AdmissionQueue([lane], lambda _: lane, lambda *_: False, start)
    for _ in range(200):
        fields = {"connection": SimpleNamespace(is_open=True), "headers": {}, "arrived_s": 0.0}
        queue.enter(SimpleNamespace(peer_address=lambda: "127.0.0.1", **fields))
    while len(started) < 200:
        now_s += 0.1
        await asyncio.sleep(0)
    assert now_s < 0.65, "They need 0.2 s of the loop"


@pytest.mark.parametrize(
    ("line", "status"),
    [
        ("PUT /x", 429),
        (f"POST {KEY_QUERY}", 429),
        (f"POST {TOKEN_PATH}", 503),
        ("POST /_matrix/client/v3/sync", 200),
        ("PUT /_matrix/federation/v1/send/1", 404),
    ],
)
async def test_a_request_whose_turn_comes_too_late_is_refused(serve, monkeypatch, line, status):
    async def note(request):
        served.append(request)
        return {}

    served, connect, add, message = [], serve(note), turns.Turns.add, f"{line} HTTP/1.1\r\n\r\n"

    def add_long_ago(line, request):
        request.arrived_s -= CLIENT_PATIENCE_S + 1
        add(line, request)

    reader, writer = await connect()
    with monkeypatch.context() as busy:
        busy.setattr(turns.Turns, "add", add_long_ago)
        connect.server.begin.__self__._left_s = 0
        writer.write(message.encode())
        assert await status_of(reader) == status
    assert len(served) == (status == 200)
    reader, writer = await connect()
    writer.write(put(0))
    assert await status_of(reader) == 200


async def test_one_that_is_too_late_is_refused_without_waiting_for_its_turn(serve, monkeypatch):
    async def note(request):
        served.append(request.query_string)
        return {}

    def start_and_note(request, start=server.HttpServer._start):
        started.append(request.query_string)
        start(connect.server, request)

    served, started, connect = [], [], serve(note)
    queue = connect.server.begin.__self__
    targets = ["/x?fresh", "/_matrix/federation/v1/send/1?server", "/x?late", "/x?last"]
    streams = [await connect() for _ in targets]
    monkeypatch.setattr(queue, "_start", start_and_note)
    with monkeypatch.context() as busy:
        busy.setattr(queue, "_call_for_turn", lambda: None)
        queue._left_s = 0
        for count, (target, (_, writer)) in enumerate(zip(targets, streams, strict=True), 1):
            writer.write(put(0, target=target.encode()))
            await eventually(lambda count=count: queue.waiting == count)
    for each in connect.server.connections:
        if each.requests[0].query_string in ("server", "late"):
            each.requests[0].arrived_s -= CLIENT_PATIENCE_S + 1
    queue._reviewed_at = -math.inf
    queue._call_for_turn()
    assert [await status_of(reader) for reader, _ in streams] == [200, 404, 429, 200]
    assert (started[0], served, queue.waiting) == ("late", ["fresh", "last"], 0)
