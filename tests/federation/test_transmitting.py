"""Transactions on the wire, to host names, and the queue behind them."""

import asyncio
from dataclasses import replace
from types import SimpleNamespace

import pytest
from aiohttp import web

from cairn.federation.send.front import transmitter
from cairn.federation.send.front.blame import Conduct, OwnFaults
from cairn.federation.send.front.destination import Destination, Parcel
from cairn.federation.send.front.pacing import Pacer
from cairn.federation.send.front.questions import Questions
from cairn.federation.send.front.transmitter import Equipment, Transmitter
from cairn.federation.transactions import TransactionMaker
from cairn.rooms.outbox.outbound_rows import Pdu
from cairn.runtime.backoff import Backoff
from cairn.runtime.clock import monotonic_s
from cairn.runtime.load import load
from cairn.runtime.tasks import Tasks
from tests.federation.network import Network
from tests.rigs.waiting import eventually

NUMBERS = [b"%d" % number for number in range(30)]


@pytest.fixture
async def network(authority, tmp_path, monkeypatch):
    monkeypatch.setattr(transmitter, "RETRY", Backoff(0.001, 0.001))
    async with Network(authority, tmp_path) as network:
        yield network


def to(network, server):
    maker = TransactionMaker("home.test")
    made = Transmitter(
        server,
        Equipment(
            lambda: network.key,
            maker,
            network.web,
            network.discovery,
            OwnFaults(),
        ),
    )
    network.callback(made.abandon)
    return made


class Peer:
    def __init__(self, status=lambda parts: 200):
        self.status, self.taken, self.connections, self.hosts = status, [], set(), set()

    async def __call__(self, request):
        body = await request.json()
        self.connections.add(request.transport)
        self.hosts.add(request.host)
        if (status := self.status(body["edus"] + body["pdus"])) == 200:
            self.taken += body["edus"] + body["pdus"]
        return web.Response(status=status, text="<html>")


async def test_one_connection_carries_transactions_until_the_peer_closes_it(network):
    peer = Peer()
    server = await network.serve("a.test", peer)
    sending = to(network, server)
    for number in NUMBERS[:6]:
        assert await sending.deliver([], [number], 0)
        if number == b"2":
            next(iter(peer.connections)).abort()
    assert (peer.taken, len(peer.connections), peer.hosts) == ([*range(6)], 2, {server})


async def test_an_answer_that_lists_events_is_noted(network):
    async def answer(request):
        return web.json_response({"pdus": {each: {} for each in (await request.json())["pdus"]}})

    sending = to(network, await network.serve("a.test", answer))
    assert await sending.deliver([b"1"], [], 0) and not sending.names_events
    assert await sending.deliver([], [b'"$a"'], 0) and sending.names_events


OTHER = b'{"server":{"name":"$Other"}}'


@pytest.mark.parametrize(
    ("status", "body", "is_trusted"),
    [
        (200, OTHER, True),
        (200, b'{"server":{"name":"Synapse"}}', False),
        (200, b'{"server":{"name":"\xff"}}', False),
        (200, b"<html>", False),
        pytest.param(200, b"[" * 100_000, False, id="deep"),
        (503, OTHER, False),
        ("hangs", OTHER, False),
        ("closes", OTHER, False),
    ],
)
async def test_transactions_go_on_however_the_version_is_answered(
    network, status, body, is_trusted
):
    async def answer(request):
        if request.method == "PUT":
            return await peer(request)
        asked.append(request.transport)
        if status == "closes":
            request.transport.abort()
        elif status == "hangs":
            await is_over.wait()
        return web.Response(status=503 if status == 503 else 200, body=body)

    peer, asked, is_over = Peer(), [], asyncio.Event()
    sending = to(network, await network.serve("a.test", answer))
    questions = Questions(None, sending.server)
    for number in NUMBERS[:3]:
        assert await sending.deliver([], [number], 0)
        questions.note_answer(sending.names_events)
        await questions.identify(sending.ask_version)
        is_over.set()
    assert (peer.taken, questions.is_trusted) == ([0, 1, 2], is_trusted)
    assert len(asked) == 1 and asked[0] in peer.connections and not sending.names_events


@pytest.mark.parametrize("is_named_first", [True, False])
@pytest.mark.parametrize(
    ("name", "names_events", "is_trusted"),
    [
        ("Fork", True, False),
        ("Fork", False, True),
        ("Cairn", True, True),
        ("Synapse", False, False),
    ],
)
async def test_a_server_that_answers_like_synapse_is_checked_under_any_name(
    name, names_events, is_trusted, is_named_first
):
    async def version():
        return b'{"server":{"name":"%b"}}' % name.encode()

    questions = Questions(None, "a.test")
    if is_named_first:
        await questions.identify(version)
    questions.note_answer(names_events)
    await questions.identify(version)
    assert questions.is_trusted == is_trusted


async def test_the_certificate_must_name_the_server_and_not_its_srv_target(network):
    peer = Peer()
    port = (await network.serve("target.test", peer, certified="a.test")).split(":")[1]
    for name in ("a.test", "b.test"):
        targets = [f"0 0 {port} unnamed.test.", f"1 0 {port} target.test."]
        network.names.records[f"_matrix-fed._tcp.{name}", "SRV"] = targets
    assert not await to(network, "b.test").deliver([], [b"1"], 0)
    assert not await to(network, f"target.test:{port}").deliver([], [b"2"], 0)
    assert await to(network, "a.test").deliver([], [b"3"], 0)
    assert (peer.taken, peer.hosts) == ([3], {"a.test"})


async def test_a_name_for_a_refused_address_gets_no_transaction(network):
    """The address is this test's own listener, outside the allowed network."""
    peer = Peer()
    server = await network.serve("inner.test", peer, address="127.0.0.2")
    assert not await to(network, server).deliver([], [b"1"], 0)
    assert not peer.connections


@pytest.mark.parametrize(
    ("answer", "is_delivered"),
    [
        (b"HTTP/1.0 200 OK\r\n\r\n{}", True),
        (b"HTTP/1.1 100 Continue\r\n\r\nHTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n", True),
        (b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n2\r\n{}\r\n0\r\n\r\n", True),
        (b"HTTP/1.1 100 Continue\r\n\r\n", False),
        (b"HTTP/1.1 302 Found\r\nLocation: /\r\nContent-Length: 0\r\n\r\n", False),
        (b"HTTP/1.1 200 OK\r\nEndless: " + b"x" * 2_000_000, False),
        (b"SSH-2.0\r\n", False),
        (b"", False),
    ],
    ids=range(8),
)
async def test_unusual_answers(network, authority, answer, is_delivered):
    async def serve(reader, writer):
        await reader.readuntil(b"]}")
        writer.write(answer)
        writer.close()

    tls = authority.issue().server_context()
    async with await asyncio.start_server(serve, "127.0.0.1", ssl=tls) as listener:
        server = f"127.0.0.1:{listener.sockets[0].getsockname()[1]}"
        assert await to(network, server).deliver([], [b"1"], 0) == is_delivered


@pytest.mark.parametrize("refusals", [1, 2, 20])
async def test_a_proxy_that_answers_400_for_a_while_loses_nothing(network, refusals):
    statuses = iter([400] * refusals)
    peer = Peer(lambda parts: next(statuses, 200))
    sending = to(network, await network.serve("a.test", peer))
    while not await sending.deliver(NUMBERS, [], 0):
        assert not peer.taken
    assert peer.taken == list(range(30))


async def test_only_the_part_that_is_always_refused_is_left_out(network, caplog):
    peer = Peer(lambda parts: 400 if 7 in parts else 413 if len(parts) > 10 else 200)
    sending = to(network, await network.serve("a.test", peer))
    assert await sending.deliver(NUMBERS[:20], NUMBERS[20:], 0)
    assert peer.taken == [number for number in range(30) if number != 7]
    assert "always answers 400 to an EDU" in caplog.text
    assert sending.refused == {b"7"}


async def test_a_proxy_that_takes_only_empty_transactions_is_the_one_at_fault(network):
    async def answer(request):
        return web.Response(status=413 if request.content_length > 200 else 200)

    sending = to(network, await network.serve("a.test", answer))
    assert not await sending.deliver([b'"%b"' % bytes(b"k" * 300)], [], 0)


def queue_for(deliver):
    async def answer(*_, **__):
        return None

    cluster = SimpleNamespace(call=answer, by_shard=lambda keys: {0: list(keys)})
    context = SimpleNamespace(
        front=SimpleNamespace(cluster=cluster),
        call=answer,
        sightings=SimpleNamespace(retry_time=answer),
        patience_s=0,
        pacer=Pacer(1.0),
        tasks=Tasks(),
    )
    sending = SimpleNamespace(server="b", is_connected=True, deliver=deliver, refused=set())
    sending.names_events, sending.ask_version = False, lambda: asyncio.sleep(0, b"")
    sending.may_send, context.has_news = True, asyncio.Event()
    sending.conduct = Conduct("b", OwnFaults())
    queue = Destination(context, sending)
    queue._questions._keeps_all = True
    return queue


PARCEL = Parcel(0, 1, 0, 0.0, Pdu(SimpleNamespace(room_id="!r"), "12"), b"{}")


async def test_a_room_is_sent_again_once_another_sender_has_ended_the_absence():
    outcomes = [True, False]

    async def deliver(edus, pdus, patience_s, sealed_ms):
        return outcomes.pop()

    queue = queue_for(deliver)
    for _ in range(2):
        queue.add_pdu(PARCEL, "!r")
        await eventually(lambda: not queue.is_active)
    assert not outcomes


async def test_an_unexpected_error_leaves_the_queue_owed_and_being_sent(monkeypatch):
    monkeypatch.setattr(transmitter, "RETRY", Backoff(0.001, 0.001))
    seen = []

    async def deliver(edus, pdus, patience_s, sealed_ms):
        seen.append((queue.is_active, list(queue.parcels())))
        return 1 / (len(seen) // 3)

    queue = queue_for(deliver)
    queue.add_pdu(PARCEL, "!r")
    await eventually(lambda: not queue.is_active)
    assert seen == [(True, [PARCEL])] * 3 and not queue.pdus


async def test_transactions_wait_only_without_spare_time_and_never_past_the_limit(monkeypatch):
    pacer, started = Pacer(longest_hold_s=1000), []
    pacer.request(monotonic_s(), lambda: started.append("idle"))
    for _ in range(3):
        await asyncio.sleep(0)
    assert started == ["idle"]
    monkeypatch.setattr(load, "busy_share", lambda: 1.0)
    pacer._credit_s = 0.0
    pacer.request(monotonic_s(), lambda: started.append("new"))
    pacer.request(monotonic_s() - 1000, lambda: started.append("overdue"))
    await eventually(lambda: len(started) > 1)
    assert started == ["idle", "overdue"]
    monkeypatch.setattr(load, "busy_share", lambda: 0.0)
    await eventually(lambda: "new" in started)


async def test_a_front_that_is_out_of_touch_sends_nothing(network):
    sending = to(network, await network.serve("a.test", peer := Peer()))
    sending._equipment = replace(sending._equipment, is_in_touch=lambda: False)
    assert not await sending.deliver(NUMBERS, [], 0)
    assert peer.taken == []


async def test_nor_does_one_that_was_paused_while_it_connected(network):
    """An older connection would have been closed by the server during a long pause."""
    sending = to(network, await network.serve("a.test", peer := Peer()))
    sending._equipment = replace(sending._equipment, is_in_touch=lambda: not sending.is_connected)
    assert not await sending.deliver(NUMBERS, [], 0)
    assert peer.taken == []
