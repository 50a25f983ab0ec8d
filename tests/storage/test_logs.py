import asyncio
import signal
import subprocess
import sys
import time
from contextlib import contextmanager, suppress

import grpc
import pytest
from aetcd import rpc

from cairn.cluster.commit.log_service import RemoteLog, serve_log
from cairn.cluster.deployment import certificates
from cairn.cluster.deployment.home import Home
from cairn.net.rpc.peers import Dialer, Server
from cairn.node.etcd.binary import find_etcd
from cairn.runtime.errors import Unavailable
from cairn.storage.log import MAX_COMMIT_BYTES, MAX_COMMIT_OPERATIONS, Change, Span, read_key
from cairn.storage.logs import etcd
from cairn.storage.logs.embedded import EmbeddedLog
from cairn.storage.logs.etcd import REQUIRED_FLAGS, EtcdLog
from cairn.storage.logs.etcd_requests import OPEN_KEY
from cairn.storage.logs.grouping import GroupCommit
from sim.servers.ports import free_port
from tests.rigs.waiting import eventually

ALLOWANCE = 8 << 20
ALL = (b"", b"\xff")


@contextmanager
def etcd_members(directory, count):
    """Yields the members' processes by endpoint, and the credentials to reach them."""
    home = Home(directory)
    home.secrets.mkdir()
    certificates.create_authority(home, "test")
    issued = certificates.issue(home, "127.0.0.1")
    files = {"trusted-ca": issued.authority, "cert": issued.certificate, "key": issued.key}
    for name, pem in files.items():
        (directory / name).write_bytes(pem)
    peers = {f"m{number}": f"http://127.0.0.1:{free_port()}" for number in range(count)}
    members = {}
    for name, peer in peers.items():
        endpoint = f"127.0.0.1:{free_port()}"
        options = {f"{each}-file": directory / each for each in files} | {
            "name": name,
            "data-dir": directory / name,
            "listen-client-urls": f"https://{endpoint}",
            "advertise-client-urls": f"https://{endpoint}",
            "listen-peer-urls": peer,
            "initial-advertise-peer-urls": peer,
            "initial-cluster": ",".join(f"{each}={url}" for each, url in peers.items()),
        }
        flags = [f"--{key}={value}" for key, value in options.items()]
        command = [find_etcd().path, *flags, *REQUIRED_FLAGS, "--pre-vote", "--client-cert-auth"]
        members[endpoint] = subprocess.Popen(command, stderr=subprocess.DEVNULL)
    try:
        credentials = grpc.ssl_channel_credentials(issued.authority, issued.key, issued.certificate)
        with grpc.secure_channel(endpoint, credentials, [("grpc.enable_http_proxy", 0)]) as channel:
            rpc.KVStub(channel).Put(rpc.PutRequest(key=OPEN_KEY), timeout=60, wait_for_ready=True)
        yield members, lambda: issued
    finally:
        for process in members.values():
            process.kill()
            process.wait()


async def until_answered(call):
    async with asyncio.timeout(60):
        while True:
            with suppress(Unavailable):
                return await call()


@pytest.fixture(params=["embedded", "etcd"])
async def log(request, tmp_path_factory):
    directory = tmp_path_factory.mktemp("log")
    if request.param == "etcd":
        with etcd_members(directory, 1) as (members, tls):
            log = EtcdLog(lambda: list(members), tls, ALLOWANCE)
            await until_answered(lambda: read_key(log, b"ready"))
            yield log
            await log.close()
        return
    log, server, dialer = EmbeddedLog(directory, ALLOWANCE), Server(), Dialer(None)
    serve_log(server, log)
    await server.listen(f"unix:{directory}/socket", None)
    yield RemoteLog(dialer, f"unix:{directory}/socket")
    dialer.close()
    server.close()
    await log.close()


async def test_each_change_stands_on_its_own_guards(log):
    assert await log.commit([]) == await log.read([]) == []
    first = [Change([(b"a", None)], [(b"a", b""), (b"b", b"1"), (b"c", b"2")]), Change()]
    assert await log.commit(first) == [True, True]
    second = [
        Change([(b"a", None)], [(b"x", b"")]),
        Change([(b"z", b"")], [(b"y", b"")]),
        Change([(b"a", b""), (b"b", b"1")], [(b"c", b"3")], [(b"b", b"d"), (b"q", b"q")]),
    ]
    assert await log.commit(second) == [False, False, True]
    spans = [Span(*ALL), Span(*ALL, 1), Span(b"c", b"a"), Span(b"", b"\0"), Span(b"a", b"")]
    assert await log.read(spans) == [[(b"a", b""), (b"c", b"3")], [(b"a", b"")], [], [], []]


async def test_grouped_commits_share_transactions_and_rivals_still_have_one_winner(log):
    sizes, commit = [], log.commit

    async def counted(changes):
        sizes.append(len(changes))
        return await commit(changes)

    log.commit, groups = counted, GroupCommit(log)
    apart = [[Change([(b"seal", None)], [(b"%d" % number, b"")])] for number in range(40)]
    rivals = [[Change([(b"k", None)], [(b"k", b"%d" % number)])] for number in range(5)]
    refused = [Change([(b"absent", b"")], [(b"x", b"")]), Change(put=[(b"y", b"")])]
    outcomes = await asyncio.gather(*map(groups.commit, [*apart, refused, *rivals]))
    assert outcomes[:41] == [[True]] * 40 + [[False, True]]
    assert outcomes[41:].count([True]) == 1
    assert await read_key(log, b"k") == b"%d" % outcomes[41:].index([True])
    assert sizes == [43, 1, 1, 1, 1]

    sizes.clear()
    chain = [[Change([(b"y", b"." * n)], [(b"y", b"." * (n + 1))])] for n in range(2)]
    assert await asyncio.gather(*map(groups.commit, [*chain, *apart])) == [[True]] * 42
    assert sizes == [41, 1]


async def test_only_one_of_many_rivals_wins(log):
    claims = [Change([(b"k", None)], [(b"k", b"%d" % number)]) for number in range(50)]
    outcomes = await asyncio.gather(*(log.commit([claim]) for claim in claims))
    assert outcomes.count([True]) == 1
    assert await read_key(log, b"k") == b"%d" % outcomes.index([True])


async def test_takes_the_largest_commit_and_is_then_crowded(log):
    value = bytes(MAX_COMMIT_BYTES // MAX_COMMIT_OPERATIONS - 4)
    changes = [Change(put=[(b"%04d" % n, value)]) for n in range(MAX_COMMIT_OPERATIONS)]
    assert not log.is_crowded()
    assert all(await until_answered(lambda: log.commit(changes)))
    with pytest.raises(ValueError):
        await log.commit([*changes, Change(put=[(b"more", b"")])])
    async with asyncio.timeout(30):
        while not log.is_crowded():
            await until_answered(lambda: read_key(log, b"0000"))


async def test_the_embedded_log_gives_space_back(tmp_path):
    log = EmbeddedLog(tmp_path, ALLOWANCE)
    for number in range(100):
        await log.commit([Change(put=[(b"%d" % number, bytes(50_000))])])
    assert log.is_crowded()
    await log.commit([Change(delete=[ALL])])
    assert not log.is_crowded()
    for _ in range(30):
        await log.commit([Change(put=[(b"k", time.time_ns().to_bytes(8) * 6000)])])
    assert sum(path.stat().st_size for path in tmp_path.iterdir()) < ALLOWANCE // 4
    await log.close()


async def test_the_embedded_log_keeps_what_it_acknowledged_when_killed(tmp_path):
    script = f"""
import asyncio, pathlib
from cairn.storage.log import Change
from cairn.storage.logs.embedded import EmbeddedLog
async def main():
    log = EmbeddedLog(pathlib.Path({str(tmp_path)!r}), {ALLOWANCE})
    for n in range(10**9):
        await log.commit([Change(put=[(b"%09d" % n, bytes(5000))])])
        print(n, flush=True)
asyncio.run(main())
"""
    with subprocess.Popen([sys.executable, "-c", script], stdout=subprocess.PIPE) as child:
        acknowledged = [child.stdout.readline() for _ in range(300)]
        child.kill()
        acknowledged += child.stdout.readlines()
    log = EmbeddedLog(tmp_path, ALLOWANCE)
    (rows,) = await log.read([Span(*ALL)])
    assert [int(key) for key, _ in rows[: len(acknowledged)]] == list(map(int, acknowledged))
    await log.close()


async def test_etcd_carries_on_whichever_member_freezes_or_dies(tmp_path):
    with etcd_members(tmp_path, 3) as (members, tls):
        log, count = EtcdLog(lambda: list(members), tls, ALLOWANCE), 0

        async def advance():
            nonlocal count
            change = Change(
                [(b"n", b"%d" % count if count else None)], [(b"n", b"%d" % (count + 1))]
            )
            await until_answered(lambda: log.commit([change]))
            count += 1
            assert await until_answered(lambda: read_key(log, b"n")) == b"%d" % count

        await advance()
        for process in members.values():
            process.send_signal(signal.SIGSTOP)
            started = time.monotonic()
            await advance()
            print(f"Resumed after {time.monotonic() - started:.2f} s")
            process.send_signal(signal.SIGCONT)
            await advance()
        first, second, _ = members.values()
        first.kill()
        await advance()
        second.kill()
        second.wait()
        with pytest.raises(Unavailable):
            await read_key(log, b"n")
        await log.close()


async def test_a_node_knows_that_it_leads_even_while_it_avoids_its_member(tmp_path):
    with etcd_members(tmp_path, 3) as (members, tls):
        orders = [sorted(members, key=own.__ne__) for own in members]
        logs = [EtcdLog(order.copy, tls, ALLOWANCE) for order in orders]
        for log, order in zip(logs, orders, strict=True):
            log._avoid_until[order[0]] = float("inf")
            await until_answered(lambda log=log: read_key(log, b"ready"))
        await eventually(lambda: all(log._current != log._endpoints()[0] for log in logs))
        await eventually(lambda: sum(log.is_led_here() for log in logs) == 1)
        for log in logs:
            await log.close()


async def test_an_idle_process_stops_watching_and_its_next_call_avoids_a_dead_member(
    tmp_path, monkeypatch
):
    monkeypatch.setattr(etcd, "IDLE_AFTER_S", 0)
    with etcd_members(tmp_path, 3) as (members, tls):
        first, *others = members
        log = EtcdLog(lambda: list(members), tls, ALLOWANCE)
        await until_answered(lambda: read_key(log, b"ready"))
        await eventually(lambda: not log._choice_is_fresh.is_set())
        members[first].kill()
        members[first].wait()
        survivors = EtcdLog(others.copy, tls, ALLOWANCE)
        await until_answered(lambda: read_key(survivors, b"ready"))

        monkeypatch.setattr(etcd, "STATUS_TIMEOUT_S", 30)
        await log._prepare()
        assert log._current in others
        await log.close()
        await survivors.close()
