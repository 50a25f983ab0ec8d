import asyncio
from contextlib import suppress
from types import SimpleNamespace

from cairn.federation.send.front.blame import Conduct, OwnFaults
from cairn.federation.send.front.destination import Destination, Parcel
from cairn.rooms.outbox.outbound_rows import DurableEdu
from cairn.runtime.tasks import Tasks


async def test_giving_up_a_lane_writes_off_no_server_though_its_delivery_fails():
    is_sending, calls = asyncio.Event(), []

    async def deliver(*_):
        is_sending.set()
        with suppress(asyncio.CancelledError):
            await asyncio.Event().wait()
        return False

    async def retry_time(*_, **__):
        return None

    async def call(operation, *_):
        calls.append(operation.name)
        raise asyncio.CancelledError

    context = SimpleNamespace(
        front=SimpleNamespace(cluster=SimpleNamespace(call=call, by_shard=lambda _: {})),
        call=call,
        sightings=SimpleNamespace(retry_time=retry_time),
        pacer=SimpleNamespace(request=lambda _, start: start()),
        patience_s=60,
        tasks=Tasks(),
    )
    transmitter = SimpleNamespace(
        server="b.test", is_connected=True, deliver=deliver, abandon=lambda: None
    )
    transmitter.conduct = Conduct("b.test", OwnFaults())
    destination = Destination(context, transmitter)
    destination.add_edu(Parcel(0, 1, 0, 0.0, DurableEdu([], b"{}", ""), b"{}"))
    await is_sending.wait()
    destination.stop()
    await asyncio.wait([destination._task])
    assert calls == []
