"""A server whose request failed here is sent one of ours, which ends its back-off."""

import asyncio
import socket
from types import SimpleNamespace

import pytest

from cairn.api import serving
from cairn.federation import waking
from cairn.federation.errors import Unreachable
from cairn.federation.keyring import Keyring
from cairn.runtime.backoff import Backoff
from tests.rigs.http import bare_front
from tests.rigs.waiting import eventually


def signed_by(origin):
    return f'X-Matrix origin="{origin}",key="ed25519:a",sig="x"'


@pytest.fixture
async def rig(monkeypatch):
    async def call_raw(server, *_, **__):
        rig.asked.append(server)
        if rig.outages and rig.outages.pop():
            raise Unreachable(server, "down")

    async def answer(request):
        rig.requests.append(request)
        await rig.may_answer.wait()
        return int(request.path.rpartition("/")[2]), (), b""

    async def ask(origin, status, method="POST"):
        reader, writer = await asyncio.open_connection(*address)
        writers.append(writer)
        head = f"{method} /_matrix/federation/v1/{status} HTTP/1.1\r\ncontent-length: 0\r\n"
        writer.write(f"{head}authorization: {signed_by(origin)}\r\n\r\n".encode())
        return reader, writer

    front, writers = bare_front(), []
    rig = SimpleNamespace(asked=[], requests=[], outages=[], may_sign=True, ask=ask)
    rig.may_answer, rig.waker = asyncio.Event(), waking.Waker(front, lambda: rig.may_sign)
    front._services[Keyring] = SimpleNamespace(cached=lambda server, *_: server == "b.test")
    monkeypatch.setattr(waking, "remote", lambda _: SimpleNamespace(call_raw=call_raw))
    monkeypatch.setattr(waking, "BEFORE_WAKING", Backoff(0.001, 0.001))
    server = serving.http_server(front, answer, rig.waker.note_failure)
    address = (listener := socket.create_server(("127.0.0.1", 0))).getsockname()
    server.serve(listener, None)
    yield rig
    for writer in writers:
        writer.close()
    await server.drain(1)
    front.stop()


async def woken(rig):
    await eventually(lambda: not rig.waker._failures)
    return rig.asked


@pytest.mark.parametrize(
    ("status", "is_late", "count"),
    [(200, False, 0), (404, False, 0), (200, True, 1), (429, False, 1), (503, False, 1)],
)
async def test_after_a_refusal_or_a_long_hold(rig, monkeypatch, status, is_late, count):
    monkeypatch.setattr(serving, "SHORTEST_PATIENCE_S", 0 if is_late else 3600)
    rig.may_answer.set()
    reader, _ = await rig.ask("b.test", status)
    await reader.readline()
    assert await woken(rig) == ["b.test"] * count


@pytest.mark.parametrize("method", ["GET", "POST"])
async def test_after_it_has_hung_up(rig, method):
    _, writer = await rig.ask("b.test", 200, method)
    await eventually(lambda: rig.requests)
    writer.close()
    await eventually(lambda: not rig.requests[0].connection.is_open)
    rig.may_answer.set()
    assert set(await eventually(lambda: rig.asked)) == {"b.test"}


async def test_many_failures_share_a_question_which_is_repeated_until_it_arrives(rig):
    rig.outages = [True, True]
    for _ in range(50):
        rig.waker.note_failure(signed_by("b.test"))
    assert await woken(rig) == ["b.test"] * 3


async def test_unproved_names_are_few_and_crowd_out_no_known_server(rig):
    for header in None, "Bearer x", *(signed_by(f"s{n}.test") for n in range(100)):
        rig.waker.note_failure(header)
    rig.waker.note_failure(signed_by("b.test"))
    assert "b.test" in await woken(rig) and len(rig.asked) == waking.MOST_STRANGERS + 1


async def test_a_cluster_that_may_not_sign_wakes_nobody(rig):
    rig.may_sign = False
    rig.waker.note_failure(signed_by("b.test"))
    assert await woken(rig) == []


async def test_a_standby_that_has_no_signing_key_yet_notes_a_failure_too(rig, tmp_path):
    front = rig.waker._front
    front.key_file = tmp_path / "absent"
    front._services.clear()
    rig.waker.note_failure(signed_by("b.test"))
    assert await woken(rig) == ["b.test"]
