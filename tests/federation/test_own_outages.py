"""No server is written off, or kept waiting, for a fault of ours. Only the wire is scripted."""

import asyncio
from collections import defaultdict
from functools import partial
from types import SimpleNamespace

import orjson
import pytest

from cairn.cluster.front import Front
from cairn.federation.client import FederationClient
from cairn.federation.send.front import blame, destination, sender, transmitter
from cairn.federation.send.front.transmitter import Transmitter
from cairn.federation.send.shard import absences
from cairn.federation.send.shard.absences import ABSENCES, postpone, write_off
from cairn.protocol.signing import SigningKey
from cairn.rooms.actions.sending import send_message
from cairn.rooms.outbox import outbound_log
from cairn.rooms.outbox.lanes import Recipients
from cairn.rooms.outbox.outbound_log import ROWS, OutboundLog
from cairn.rooms.outbox.outbound_rows import DurableEdu
from cairn.runtime import clock
from cairn.runtime.backoff import Backoff
from cairn.runtime.errors import Unavailable
from cairn.services.accounts.to_device import queue_messages
from tests.rigs.local import LocalCluster
from tests.rigs.waiting import eventually
from tests.rooms.room_rig import ADA, new_room

SERVERS = ["b.test", "c.test", "d.test"]
OVER_THE_SHARE = [orjson.dumps([number, "x" * 1000]) for number in range(1000)]


@pytest.fixture
async def rig(tmp_path, monkeypatch, request):
    """Its parameter, if any, is the number of shards, or a dictionary of the cluster's options."""

    async def attempt(self, transaction):
        rig.attempts[self.server] += 1
        edus = list(map(orjson.dumps, orjson.loads(transaction.body)["edus"]))
        if (status := 500 if rig.poison & set(edus) else await rig.answer(self.server)) == 200:
            rig.taken[self.server] += edus
        return status

    async def promptly(server):
        await asyncio.sleep(0.02)
        return 200

    async def software(*_, **__):
        return b'{"server":{"name":"Cairn"}}'

    def start_sender():
        front = Front("f0", local.server_name, key, local.settings, local.cluster)
        front.service(sender.Sender)
        fronts.append(front)
        return front

    monkeypatch.setattr(Transmitter, "_attempt", attempt)
    monkeypatch.setattr(FederationClient, "call_raw", software)
    monkeypatch.setattr(transmitter, "RETRY", Backoff(0.01, 0.01))
    monkeypatch.setattr(sender, "ACKNOWLEDGE_INTERVAL_S", 0.01)
    (key := tmp_path / "key").write_text(SigningKey.generate("cairn.test").to_text())
    fronts = []
    param = getattr(request, "param", 1)
    options = {"shards": param} if isinstance(param, int) else {"shards": 1} | param
    async with LocalCluster(tmp_path, budget=50_000_000, **options) as local:
        rig = SimpleNamespace(local=local, answer=promptly, promptly=promptly, start=start_sender)
        rig.attempts, rig.taken, rig.poison = defaultdict(int), defaultdict(list), set()
        yield rig
        for front in fronts:
            front.stop()


@pytest.fixture
def skip(monkeypatch):
    """Moves the clock by which servers are judged, with or without this front running."""
    ahead_s = 0.0

    def skip(seconds, *, is_running):
        nonlocal ahead_s
        ahead_s += seconds
        if is_running:
            monkeypatch.setattr(blame, "FRONT_TIMEOUT_S", float("inf"))

    monkeypatch.setattr(blame, "monotonic_s", lambda: clock.monotonic_s() + ahead_s)
    return skip


def log(rig, rows, servers=SERVERS[:1]):
    def add(shard):
        for json in rows:
            shard.local(OutboundLog).add_edu(DurableEdu(servers, json, ""))

    return rig.local.on_shard(0, add)


def is_trimmed(rig):
    return rig.local.on_shard(0, lambda shard: not list(ROWS.under(shard)))


def is_absent(rig, server="b.test"):
    return rig.local.on_shard(0, lambda shard: ABSENCES.get(shard, server) is not None)


async def more_attempts(rig, servers):
    before = dict(rig.attempts)
    await eventually(lambda: all(rig.attempts[s] > before.get(s, 0) + 2 for s in servers))


async def silence(server):
    return 0


async def test_a_log_that_filled_with_no_sender_reaches_a_healthy_server_whole(rig, caplog):
    await log(rig, OVER_THE_SHARE)
    rig.start()
    await eventually(partial(is_trimmed, rig))
    assert "written off" not in caplog.text
    assert rig.taken["b.test"] == OVER_THE_SHARE


async def test_so_does_one_that_is_longer_than_a_queue_may_be(rig, monkeypatch, caplog):
    monkeypatch.setattr(destination, "MAX_QUEUED", 150)
    await log(rig, rows := [b"%d" % number for number in range(500)])
    rig.start()
    await eventually(partial(is_trimmed, rig))
    assert "written off" not in caplog.text
    assert rig.taken["b.test"] == rows


async def test_our_backlog_is_no_excuse_for_a_server_that_keeps_us_waiting(rig, skip):
    """Nothing new is logged, so only the sender's repeated reports can find that out."""
    rig.answer = lambda server: (silence if server == "c.test" else rig.promptly)(server)
    await log(rig, OVER_THE_SHARE, SERVERS[:2])
    rig.start()
    await eventually(lambda: rig.taken["b.test"] == OVER_THE_SHARE)
    skip(blame.MOST_OWED_S, is_running=True)
    await eventually(partial(is_absent, rig, "c.test"), 20)


def test_a_server_is_excused_only_while_it_is_prompt_and_gains(skip):
    def delivers(conduct, seconds):
        conduct.begin(is_present=True)
        skip(seconds, is_running=True)
        conduct.note_answer()
        conduct.end()

    faults = blame.OwnFaults()
    slow, gaining, level = (blame.Conduct(name, faults) for name in SERVERS)
    faults.note_backlog()
    assert all(each.is_excused(50_000) for each in (slow, gaining, level))
    for _ in range(8):
        delivers(slow, 2.0)
        delivers(gaining, 0.5)
    assert (slow.is_excused(40_000), gaining.is_excused(40_000)) == (False, True)
    for waiting in (30_000, 20_000, 10_000):
        since = blame.monotonic_s()
        with gaining.awaited(), level.awaited():
            skip(0.9 * blame.RECOVERY_S, is_running=True)
        for each in gaining, level:
            each.review(since, blame.monotonic_s(), is_behind=True)
        assert (gaining.is_excused(waiting), level.is_excused(50_000)) == (True, False)


async def test_sends_wait_for_a_full_log_that_nobody_is_sending(rig, monkeypatch):
    monkeypatch.setattr(OutboundLog, "recipients", lambda *_: Recipients(SERVERS[:1]))
    monkeypatch.setattr(outbound_log, "REVIEW_INTERVAL_S", 0.0)
    monkeypatch.setattr(outbound_log, "LONGEST_FULL_S", 0.0)
    room_id = await rig.local.on_shard(0, lambda shard: new_room(shard).room_id)
    message = room_id, ADA, "A", "send", "1", "m.test", b"{}"
    await log(rig, OVER_THE_SHARE)
    for operation, *arguments in (send_message, *message), (queue_messages, ADA, b"1", {}, []):
        with pytest.raises(Unavailable, match="other servers"):
            await rig.local.on_shard(0, lambda shard, o=operation, a=arguments: o(shard, *a))
    sending = asyncio.create_task(rig.local.call(send_message, *message))
    rig.start()
    assert await sending
    await eventually(partial(is_trimmed, rig))
    assert rig.taken["b.test"] == OVER_THE_SHARE


async def test_time_in_which_this_front_was_stopped_is_not_the_servers(rig, skip, caplog):
    rig.answer = silence
    await log(rig, [b"1"])
    rig.start()
    await more_attempts(rig, ["b.test"])
    skip(3600, is_running=False)
    await more_attempts(rig, ["b.test"])
    assert not await is_absent(rig)
    skip(61, is_running=True)
    await eventually(partial(is_absent, rig))


async def test_nor_is_time_in_which_no_server_could_be_reached(rig, skip):
    rig.answer = silence
    await log(rig, [b"1"], SERVERS)
    rig.start()
    await more_attempts(rig, SERVERS)
    skip(3600, is_running=True)
    await more_attempts(rig, SERVERS)
    rig.answer = lambda server: (rig.promptly if server == "d.test" else silence)(server)
    await eventually(lambda: rig.taken["d.test"])
    await more_attempts(rig, SERVERS[:2])
    assert [await is_absent(rig, server) for server in SERVERS] == [False] * 3
    skip(61, is_running=True)
    await eventually(partial(is_absent, rig))


@pytest.mark.parametrize("skew_ms", [7_200_000, -7_200_000])
async def test_an_absent_server_rests_as_long_whatever_the_shards_clock_says(
    rig, monkeypatch, skew_ms
):
    monkeypatch.setattr(absences, "now_ms", lambda: clock.now_ms() + skew_ms)
    monkeypatch.setattr(absences, "FIRST_REST_MS", 300)
    await rig.local.call(write_off, "b.test", {}, [DurableEdu([], b"1", "")])
    began_s = clock.monotonic_s()
    await rig.local.call(postpone, "b.test")
    rig.start()
    await eventually(lambda: rig.taken["b.test"], 20)
    assert clock.monotonic_s() - began_s > 0.29


async def test_or_if_that_clock_is_put_back(rig, monkeypatch):
    monkeypatch.setattr(absences, "FIRST_REST_MS", 300)
    await rig.local.call(write_off, "b.test", {}, [DurableEdu([], b"1", "")])
    with monkeypatch.context() as patch:
        patch.setattr(absences, "now_ms", lambda: clock.now_ms() + 7_200_000)
        await rig.local.call(postpone, "b.test")
    rig.start()
    await eventually(lambda: rig.taken["b.test"], 20)
