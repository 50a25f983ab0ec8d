"""A sync that is held while its device's sends go through comes back `limited`, with one of them
in it. matrix-js-sdk then hides what came before that one."""

import asyncio
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from cairn.api import gate
from cairn.api.http import ROUTES
from cairn.move.usher import Stage
from cairn.runtime.clock import monotonic_s
from sim.clients import Client
from sim.target import Target
from tests.federation.scenes import text
from tests.move.moving_rig import move, start_pair, tracebacks


async def test_a_sync_is_passed_on_no_later_than_a_send(monkeypatch):
    passed_on = []

    async def nothing(*_):
        return b""

    async def send(dialer, address, envelope, body, is_read):
        passed_on.append(envelope.method)
        return 200, [], b""

    def request(method, path):
        facts = {"query_string": "", "target": path, "deadline_s": monotonic_s() + 30}
        readers = {"header": lambda _: None, "peer_address": lambda: "", "gather_body": nothing}
        return SimpleNamespace(method=method, path=path, sending_s=0.0, **facts, **readers)

    monkeypatch.setattr(gate.tunnel, "send", send)
    usher = SimpleNamespace(
        stage=Stage.RETIRED,
        on_retirement=[],
        arrivals=SimpleNamespace(),
        departures=SimpleNamespace(),
        announce=nothing,
        peer=SimpleNamespace(reach=nothing, dialer=None),
    )
    retired = gate.Gate(None, None, usher)
    retired._retired_at = monotonic_s()
    await asyncio.gather(
        retired.answer(request("GET", "/_matrix/client/v3/sync")),
        retired.answer(request("PUT", "/_matrix/client/v3/rooms/!a/send/m.room.message/1")),
    )
    assert passed_on == ["GET", "PUT"]


async def test_a_parked_sliding_sync_follows_the_server_at_once(monkeypatch):
    parked = asyncio.Event()

    async def park(*_):
        parked.set()
        await asyncio.Event().wait()

    async def forward(*_):
        return 200, [], b"from the new cluster"

    monkeypatch.setattr(gate, "dispatch", park)
    monkeypatch.setattr(gate.Gate, "_forward", forward)
    tasks = SimpleNamespace(spawn=lambda work: work.close())
    usher = Mock(stage=Stage.SERVING, on_retirement=[], tasks=tasks)
    path = "/_matrix/client/unstable/org.matrix.simplified_msc3575/sync"
    answer = asyncio.create_task(
        gate.Gate(Mock(), None, usher).answer(Mock(method="POST", path=path))
    )
    await parked.wait()
    usher.stage = Stage.RETIRED
    usher.on_retirement[0]()
    assert (await asyncio.wait_for(answer, 10))[2] == b"from the new cluster"


async def test_a_real_sliding_sync_is_answered_by_the_new_cluster(start_cairn):
    old, new = await start_pair(start_cairn, {"shards": 2})
    ada, retries = await Client(Target.of(old)).register("ada"), []
    room_id, ada.on_retry = await ada.create_room(), retries.append
    await move(old, "start", "--to", new.data)

    async def sync_until_the_news():
        path, query = "/org.matrix.simplified_msc3575/sync", ""
        body = {"room_subscriptions": {room_id: {"timeline_limit": 5, "required_state": []}}}
        while True:
            reply = await ada.request("POST", path + query, body, "unstable")
            query = f"?timeout=55000&pos={reply.ok()['pos']}"
            if b"the news" in reply.body:
                return

    syncing = asyncio.create_task(sync_until_the_news())
    await move(old, "cutover")
    await ada.send(room_id, text("the news"))
    await asyncio.wait_for(syncing, 20)
    assert not retries
    assert not tracebacks(old, new)


@pytest.mark.parametrize("start", gate.READS_BY_POST)
def test_each_read_by_post_is_one_route(start):
    assert sum(method == "POST" and path.startswith(start) for method, path, _ in ROUTES) == 1
