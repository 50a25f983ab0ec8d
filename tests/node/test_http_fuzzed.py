"""Seeded streams of requests, whole and damaged, through a connection and its native reader."""

import asyncio
import gc
import random
import sys
from contextlib import suppress

import httptools

from cairn.native.http import RequestReader
from cairn.net.http.connection import Connection
from cairn.net.http.request import HttpRequest

SPLINTERS = [
    *(b"\r\n", b"\r\n\r\n", b"\0", b"\xff", b":", b" ", b"//", b"http:", b"0\r\n", b"x" * 9000),
    *(b"CONNECT h:1 HTTP/1.1\r\n\r\n", b"Transfer-Encoding: chunked\r\n", b"Content-Length: 3\r\n"),
    b"Connection: upgrade\r\nUpgrade: h2c\r\n",
    b"".join(b"h%d: 1\r\n" % n for n in range(101)),
]


class Ends:
    """Both a connection's host and its transport."""

    new_request = HttpRequest

    def __init__(self):
        self.connections, self.begun, self.written, self.is_closed = set(), [], b"", False
        self.begin = self.begun.append

    def write(self, data):
        self.written += data

    def close(self):
        self.is_closed = True

    def is_closing(self):
        return self.is_closed

    def ignore(self, *_):
        pass

    abort = close
    get_extra_info = set_write_buffer_limits = pause_reading = resume_reading = ignore


def some_request(draw):
    """Its bytes, and what a handler should see."""
    method, body = draw.choice(["GET", "PUT", "POST"]), draw.randbytes(draw.choice([0, 1, 2500]))
    target = "/" + "".join(draw.choices("ah/%?=&", k=draw.randrange(12)))
    lines = [f"{method} {draw.choice(['', 'https://a.test'])}{target} HTTP/1.1".encode()]
    headers = {}
    for name in draw.choices([b"A", b"a", b"Zz^", b"X-Forwarded-For"], k=draw.randrange(6)):
        value = bytes(draw.choices(b"Az:\xe9", k=draw.randrange(1, 9)))
        lines.append(name + b": " + value)
        if name.lower() not in headers or name == b"X-Forwarded-For":
            headers[name.lower()] = value
    if draw.random() < 0.5:
        name, value, rest = b"content-length", b"%d" % len(body), body
    else:
        name, value = b"transfer-encoding", b"chunked"
        rest = b"".join(b"%x\r\n%b\r\n" % (len(piece), piece) for piece in pieces(draw, body))
        rest += b"0\r\n%b\r\n" % draw.choice([b"", b"Trailer: 1\r\n"])
    sent = b"\r\n".join([*lines, name + b": " + value, b"", rest])
    return sent, (method, target, headers | {name: value}, body)


def pieces(draw, data):
    while data:
        size = draw.choice([1, 2, 7, 60, 1500, 20_000])
        yield data[:size]
        data = data[size:]


async def served(draw, stream):
    """The whole requests that came out, and any refusal."""
    ends, seen = Ends(), []
    connection = Connection(ends)
    connection.connection_made(ends)
    for piece in pieces(draw, stream):
        connection.data_received(piece)
        while ends.begun and (ends.begun[0].is_whole or ends.begun[0].failure):
            each = ends.begun.pop()
            if each.is_whole:
                assert each.unread_bytes == sum(map(len, each.unread))
                assert len(each.unread) <= 1 + each.unread_bytes // 1024
                seen.append((each.method, each.target, each.headers, b"".join(each.unread)))
            connection.finish()
            await asyncio.sleep(0)
    connection.connection_lost(None)
    return seen, ends.written


async def serve_damaged(seed):
    draw = random.Random(seed)
    (sound, expected), damaged = some_request(draw), bytearray(some_request(draw)[0])
    for _ in range(draw.randrange(1, 4)):
        at = draw.randrange(120)
        at = draw.choice([0, at, at, damaged.find(b"\n", at) + 1])
        damaged[at : at + draw.choice([0, 0, 1, 5])] = draw.choice(SPLINTERS)
    seen, written = await served(draw, sound + bytes(damaged))
    assert seen[0] == expected, seed
    assert not written or written.startswith(b"HTTP/1.1 400 "), seed
    return bool(written)


async def test_requests_come_out_as_they_were_sent_however_they_are_cut():
    for seed in range(1000):
        draw = random.Random(seed)
        sent, expected = zip(*(some_request(draw) for _ in range(4)), strict=True)
        assert await served(draw, b"".join(sent)) == (list(expected), b""), seed


async def test_damage_spares_earlier_requests_and_leaks_nothing():
    gc.collect()
    blocks, runs = sys.getallocatedblocks(), 4000
    refusals = sum([await serve_damaged(seed) for seed in range(runs)])
    gc.collect()
    assert runs / 2 < refusals < runs
    assert sys.getallocatedblocks() - blocks < runs / 2


def test_callbacks_in_any_order_and_with_any_arguments_only_raise():
    draw, values = random.Random(1), [b"", b"h", b"http://", b"/a", "text", None, 1, bytearray(3)]
    names = [name for name in dir(RequestReader) if name.startswith(("on_", "stop", "use_"))]
    requests = []
    for _ in range(2000):
        reader = RequestReader(HttpRequest, None, requests)
        reader.use_parser(httptools.HttpRequestParser(reader))
        for name in draw.choices(names, k=20):
            with suppress(TypeError, AttributeError):
                getattr(reader, name)(*draw.choices(values, k=draw.randrange(3)))
    assert requests and all(isinstance(each.target, str) for each in requests)
