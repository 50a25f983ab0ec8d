import asyncio

from cairn.net.rpc.connection import Connection, pack
from cairn.runtime import batcher as gathering


class Wire:
    """Hands each frame straight to the far end, and counts them."""

    def __init__(self, far):
        self.far, self.frames = far, 0

    def write(self, data):
        self.frames += 1
        asyncio.get_running_loop().call_soon(self.far.data_received, data)

    def is_closing(self):
        return False

    def get_write_buffer_size(self):
        return 0


def joined(handlers):
    near, far = Connection({}), Connection(handlers)
    near.connection_made(wire := Wire(far))
    far.connection_made(Wire(near))
    return near, wire


async def test_a_busy_process_sends_on_the_beat_unless_something_is_urgent(monkeypatch):
    heard = []

    def hear(connection, number, body):
        heard.append(bytes(body))
        connection.reply(number, body)

    first, wire = joined({"hear": hear})
    monkeypatch.setattr(gathering, "wall_s", lambda: -1e12)
    monkeypatch.setattr(gathering, "LONGEST_BEAT_S", 1e15)
    monkeypatch.setattr(gathering.load, "busy_share", lambda: 0.0)
    assert await first.call("hear", pack(1), can_wait=True) == pack(1)

    monkeypatch.setattr(gathering.load, "busy_share", lambda: 1.0)
    heard.clear()
    frames = wire.frames
    for number in range(3):
        first.notify("hear", pack(number))
        await asyncio.sleep(0.02)
    assert not heard
    await first.call("hear", pack(3))
    assert heard == [bytes(pack(number)) for number in range(4)]
    assert wire.frames == frames + 1
