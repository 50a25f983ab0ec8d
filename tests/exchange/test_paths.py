"""A connection whose frames may go through exchanges. The test plays the network and both."""

import asyncio
import random
from collections import deque

import msgspec
import pytest

from cairn.net.rpc import connection as connections
from cairn.net.rpc import exchange_line, exchange_pace, exchange_path
from cairn.net.rpc.connection import LARGE_REPLY_BYTES, Connection, pack
from cairn.net.rpc.exchange_line import FRAME, HEAD, LINK, PACE, RECALL, STATE, Line
from cairn.net.rpc.exchange_pace import TICK_S, Wish
from cairn.net.rpc.exchange_path import MOST_FRAME_BYTES, MOST_KEPT_BYTES, ExchangePath
from cairn.runtime import clock
from cairn.runtime.abandonment import abandoned_if


@pytest.fixture(autouse=True)
def own_beat_clock(monkeypatch):
    monkeypatch.setattr(clock, "_beat_offset_s", None)


class Wire(asyncio.Transport):
    def __init__(self, protocol):
        super().__init__()
        self.protocol, self.held, self.is_closed = protocol, bytearray(), False
        protocol.connection_made(self)

    def write(self, data):
        self.held += data

    def take(self, most=None):
        data = bytes(self.held[:most])
        del self.held[:most]
        return data

    def abort(self):
        self.is_closed = True
        self.protocol.connection_lost(None)

    def is_closing(self):
        return self.is_closed

    def get_write_buffer_size(self):
        return 0


class End:
    def __init__(self, node):
        self.node, self.heard, self.posted, self.recalls = node, [], deque(), 0
        self.connection = Connection({"note": self._note, "echo": Connection.reply})
        self.socket, self.line = Wire(self.connection), Line(node, Wish(0.0))
        self.line._loop = self  # So that the test decides when it reviews.
        self.attach()
        self.path = self.connection._path = ExchangePath(self.line, self.connection)

    def call_soon(self, callback):
        asyncio.get_running_loop().call_soon(callback)

    def call_later(self, *_):
        pass

    def _note(self, connection, number, body):
        self.heard.append((msgspec.msgpack.decode(body), connection.is_awaited(number)))

    def attach(self):
        self.wire = Wire(self.line)

    def tell_state(self, generation=1, is_fit=True):
        body = PACE.pack(0, 8_000_000) + LINK.pack(3 - self.node, generation, is_fit)
        self.hear(HEAD.pack(len(body), STATE, self.node, 0, 0) + body)

    def hear(self, data):
        if not self.wire.is_closed:
            self.line.data_received(data)

    def collect(self):
        data = self.wire.take()
        while data:
            size, kind, _, process, number = HEAD.unpack_from(data)
            body, data = data[HEAD.size : HEAD.size + size], data[HEAD.size + size :]
            self.recalls += kind == RECALL
            if kind == FRAME:
                self.posted.append(HEAD.pack(size, FRAME, self.node, process, number) + body)

    def pass_by_exchange(self, other, most=None):
        self.collect()
        for _ in range(min(len(self.posted), most or len(self.posted))):
            other.hear(self.posted.popleft())

    def pass_by_socket(self, other, most=None):
        if data := self.socket.take(most):
            other.connection.data_received(data)


async def passes():
    for _ in range(3):
        await asyncio.sleep(0)


async def settle(one, two):
    for _ in range(3):
        await passes()
        for near, far in ((one, two), (two, one)):
            near.pass_by_socket(far)
            near.pass_by_exchange(far)
    await passes()


@pytest.fixture
async def ends():
    one, two = End(1), End(2)
    one.tell_state()
    two.tell_state()
    await settle(one, two)
    return one, two


async def notify(end, value):
    end.connection.notify("note", pack(value), False)
    await passes()


def values(end):
    return [value for value, _ in end.heard]


async def test_a_call_and_its_reply_leave_the_sockets_idle(ends):
    one, two = ends
    reply = one.connection.call("echo", pack("hello"))
    for near, far in ((one, two), (two, one)):
        await passes()
        near.pass_by_exchange(far)
    assert await reply == pack("hello")
    assert not one.socket.held and not two.socket.held
    assert one.path.kept_bytes == 0  # The reply has acknowledged the call.


@pytest.mark.parametrize("seed", range(30))
async def test_each_message_arrives_once_and_in_order_whatever_the_exchanges_do(
    ends, seed, monkeypatch
):
    monkeypatch.setattr(exchange_path, "REST_S", 0)
    rng, sent, calls, generation = random.Random(seed), {end: [] for end in ends}, [], 1
    for step in range(400):
        near, far = rng.sample(ends, 2)
        match rng.choices(range(9), [30, 8, 20, 12, 3, 2, 2, 1, 6])[0]:
            case 0:
                sent[far].append([step, bytes(rng.choices([9, MOST_FRAME_BYTES], [30, 1])[0])])
                near.connection.notify("note", pack(sent[far][-1]), False)
            case 1:
                body = pack([step, bytes(rng.choices([9, LARGE_REPLY_BYTES], [8, 1])[0])])
                calls.append((near.connection.call("echo", body), body))
            case 2:
                near.pass_by_exchange(far, rng.randrange(4))
            case 3:
                near.pass_by_socket(far, rng.choice([1, 40, 100_000, None]))
            case 4:  # Without a word.
                near.collect()
                near.posted = deque(each for each in near.posted if rng.random() < 0.5)
            case 5:
                near.tell_state(generation := generation + 1)
            case 6:
                near.tell_state(generation, rng.random() < 0.7)
            case 7:
                near.wire.abort()
                await passes()
                near.attach()
                near.tell_state(generation)
            case 8:
                near.tell_state(generation)
                near.line._review()
        await asyncio.sleep(0)
    for _ in range(3 * exchange_path.REVIEWS_TO_RESEND):
        for end in ends:
            end.tell_state(generation)
            end.line._review()
        await settle(*ends)
    for end in ends:
        assert [step for step, _ in values(end)] == [step for step, _ in sent[end]]
        assert values(end) == sent[end]
    assert all(reply.result() == body for reply, body in calls)
    assert not any(end.path.kept_bytes or end.path.waiting or end.line.unsettled for end in ends)


@pytest.mark.parametrize("loss", ["link", "own line", "far line", "frozen", "unanswered"])
async def test_what_an_exchange_loses_comes_by_the_socket(ends, loss):
    one, two = ends
    await notify(one, "lost")
    if loss == "link":
        one.tell_state(generation=2)
    elif loss == "own line":
        one.wire.abort()
    elif loss == "far line":
        two.wire.abort()
        two.pass_by_socket(one)
    elif loss == "frozen":
        for _ in range(exchange_line.SILENT_REVIEWS + 1):
            one.line._review()
    else:
        for _ in range(exchange_path.REVIEWS_TO_RESEND):
            one.tell_state()
            one.line._review()
    await passes()
    one.pass_by_socket(two)
    assert values(two) == ["lost"]
    await settle(one, two)
    assert values(two) == ["lost"]


async def test_a_paused_process_reads_a_call_together_with_its_withdrawal(ends):
    one, two = ends
    with abandoned_if(lambda: False) as withdraw:
        call = asyncio.create_task(one.connection.call_for_client("note", pack("write")))
        await passes()
        withdraw()
    await passes()
    one.pass_by_exchange(two)  # Both wait when it wakes, and the line came first.
    one.pass_by_socket(two)
    await passes()
    assert two.heard == [("write", False)]
    assert one.recalls == 1
    call.cancel()


async def test_a_closed_connection_recalls_its_calls_and_sends_them_no_more(ends):
    one, _ = ends
    reply = one.connection.call("note", pack("write"))
    await passes()
    one.connection.close()
    await passes()
    one.collect()
    assert reply.exception() and one.recalls == 1
    assert not one.socket.held and not one.line.paths


async def test_the_last_words_of_a_connection_come_before_its_end(ends):
    one, two = ends
    await notify(one, "goodbye")
    one.connection.close()
    one.pass_by_socket(two)
    assert values(two) == ["goodbye"]


async def test_frames_that_are_not_acknowledged_count_as_unsent_and_are_bounded(ends, monkeypatch):
    monkeypatch.setattr(connections, "CONGESTED_BYTES", MOST_KEPT_BYTES // 2)
    one, _ = ends
    kept = []
    for number in range(1, 30):
        one.connection.reply(number, pack(bytes(100_000)), is_metered=True)
        await passes()
        kept.append(one.path.kept_bytes)
        assert number != 8 or one.connection.is_congested()
    assert MOST_KEPT_BYTES < max(kept) < MOST_KEPT_BYTES + MOST_FRAME_BYTES
    assert kept[-1] == 0


async def test_a_stream_in_one_direction_stays_on_the_exchange(ends):
    one, two = ends
    for _ in range(40):
        await notify(one, bytes(100_000))
        assert not one.socket.held
        await settle(one, two)
    assert len(two.heard) == 40


async def test_a_frame_from_another_node_is_ignored(ends):
    one, two = ends
    await notify(one, "astray")
    one.node = 3
    one.pass_by_exchange(two)
    await passes()
    assert not two.heard


async def test_an_end_without_a_line_gets_every_frame_by_its_socket():
    one, plain = End(1), End(2)
    plain.connection._path = None
    plain.socket.take()
    one.tell_state()
    await notify(one, "hello")
    one.pass_by_socket(plain)
    assert values(plain) == ["hello"]
    assert not plain.socket.held and not one.connection.far_node


def wishes(wish, monkeypatch, busy_share, frames_a_second, nodes):
    monkeypatch.setattr(exchange_pace.load, "busy_share", lambda: busy_share)
    return [wish.tick_s(frames_a_second, nodes) for _ in range(20)]


@pytest.mark.parametrize("case", [(0.1, 900, 12), (0.9, 20, 12), (0.9, 900, 3)])
def test_a_process_that_is_idle_or_silent_or_in_a_small_cluster_wants_no_tick(monkeypatch, case):
    assert not any(wishes(Wish(), monkeypatch, *case))


def test_a_wish_outlasts_the_saving_that_it_brings_but_not_the_load(monkeypatch):
    wish = Wish()
    busy = wishes(wish, monkeypatch, 0.4, 900, 12)
    assert (busy[0], busy[-1]) == (0, TICK_S)
    assert all(wishes(wish, monkeypatch, 0.2, 120, 9))
    assert wishes(wish, monkeypatch, 0.05, 120, 12)[-1] == 0
