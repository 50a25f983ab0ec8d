"""A sync that is held while its device's sends go through comes back `limited`, with one of them
in it. matrix-js-sdk then hides what came before that one."""

import asyncio
from types import SimpleNamespace

from cairn.api import gate
from cairn.move.usher import Stage
from cairn.runtime.clock import monotonic_s


async def test_a_sync_is_passed_on_no_later_than_a_send(monkeypatch):
    passed_on = []

    async def nothing(*_):
        return b""

    async def send(dialer, address, envelope, body):
        passed_on.append(envelope.method)
        return 200, [], b""

    def request(method, path):
        facts = {"query_string": "", "target": path, "deadline_s": monotonic_s() + 30}
        readers = {"header": lambda _: None, "peer_address": lambda: "", "body": nothing}
        return SimpleNamespace(method=method, path=path, **facts, **readers)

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
