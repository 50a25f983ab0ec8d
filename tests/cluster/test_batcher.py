import asyncio

from cairn.net.rpc.connection import Connection, pack
from cairn.runtime import batcher as gathering
from tests.cluster import ledger
from tests.rigs.local import LocalCluster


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
    monkeypatch.setattr(gathering, "beat_clock_s", lambda: -1e12)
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


def starts_of_rounds(monkeypatch, share, first_s, late_s):
    """When a process that always has work means to start rounds, each of which is `late_s` late."""
    now, starts = first_s, []
    monkeypatch.setattr(gathering, "beat_clock_s", lambda: now)
    monkeypatch.setattr(gathering.load, "busy_share", lambda: share)
    while now < 1000:
        spacing_s = gathering.load.hold_s(24)
        starts.append(round(now + gathering.next_round(0, spacing_s, spacing_s, 24)[0], 6))
        now = starts[-1] + late_s
    return starts


def test_busy_processes_fall_into_phase_and_skip_no_round(monkeypatch):
    for first_s, late_s in ((0.5, 1), (7, 0), (11, 9), (3, -0.5)):
        assert starts_of_rounds(monkeypatch, 0.9, first_s, late_s) == list(range(24, 1009, 24))
    assert starts_of_rounds(monkeypatch, 0.4, 5, 1) == list(range(24, 1009, 12))
    assert starts_of_rounds(monkeypatch, 0.1, 5, 1) == list(range(5, 1000))


def test_a_busy_process_holds_no_round_that_follows_a_lull(monkeypatch):
    monkeypatch.setattr(gathering.load, "busy_share", lambda: 1.0)
    assert gathering.next_round(0, -1, 24, 24) == (0, 0)


async def test_an_idle_process_sends_a_busy_one_its_notices_with_the_next_call(monkeypatch):
    heard = []

    def hear(connection, number, body):
        heard.append(bytes(body))
        connection.reply(number, body)

    near, wire = joined({"hear": hear})
    monkeypatch.setattr(gathering.load, "busy_share", lambda: 0.0)
    near.far_beat_s = gathering.SHORTEST_BEAT_S
    assert await near.call("hear", pack(0), can_wait=True) == pack(0)
    monkeypatch.setattr(gathering, "beat_clock_s", lambda: 0.0)
    near.far_beat_s = 3600.0
    for number in (1, 2):
        near.notify("hear", pack(number))
        await asyncio.sleep(0.02)
    await near.call("hear", pack(3))
    assert heard == [bytes(pack(number)) for number in range(4)]
    assert wire.frames == 2


async def test_a_front_follows_its_workers_beat_up_and_down(tmp_path, monkeypatch):
    async with LocalCluster(tmp_path) as local:
        feed = local.feeds.open(ledger.BALANCE, lambda *_: None, lambda _: None)
        await feed.follow(["a"])
        shard = local.cluster.shard_of("a")
        for share in (1.0, 0.0):
            monkeypatch.setattr(gathering.load, "busy_share", lambda share=share: share)
            assert await local.feeds.flush([shard], 60)
            assert bool(local.feeds.connection_to(shard).far_beat_s) == bool(share)
