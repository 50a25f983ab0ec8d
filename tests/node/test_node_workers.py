"""How a node's workers are started, and the settings that reach its fronts."""

import asyncio
import socket
import ssl
import time
from types import SimpleNamespace

import psutil
import pytest

from cairn.runtime import ticks
from sim.clients import Client
from sim.servers.cairn import Cairn
from sim.servers.processes import is_running
from sim.target import Target
from tests.rigs.waiting import eventually

SETTINGS = {
    "processes.fronts": "2",
    "processes.shard_workers": "2",
    "processes.tick_ms": "10",
    "tls.group": "P-256",
}


@pytest.fixture
def server(tmp_path_factory, authority):
    with Cairn(tmp_path_factory.mktemp("node"), authority, shards=4, settings=SETTINGS) as server:
        yield server


def workers_of(server):
    supervisor = psutil.Process(server.status()["nodes"][0]["pid"])
    return supervisor, [child for child in supervisor.children() if is_running(child)]


def test_only_the_chosen_group_is_offered(server, authority):
    def shake_hands(curve):
        context = authority.client_context()
        context.set_ecdh_curve(curve)
        with socket.create_connection(("127.0.0.1", server.federation_port)) as plain:
            context.wrap_socket(plain, server_hostname="127.0.0.1").close()

    shake_hands("prime256v1")
    with pytest.raises(ssl.SSLError):
        shake_hands("secp384r1")


async def test_workers_share_memory_come_back_and_never_outlive_their_supervisor(server):
    alice = await Client(Target.of(server)).register("alice")
    room_id = await alice.create_room()
    supervisor, workers = workers_of(server)
    kinds = sorted(worker.cmdline()[-1] for worker in workers)
    assert kinds == ["cairn.node.front_worker"] * 2 + ["cairn.node.shard_worker"] * 2
    for worker in workers:
        assert sum(each.shared_dirty for each in worker.memory_maps()) > 10 << 20

    victims = {worker.cmdline()[-1]: worker for worker in workers}.values()
    for victim in victims:
        victim.kill()
    await eventually(lambda: not any(victim.is_running() for victim in victims))
    await eventually(lambda: len(supervisor.children()) == 4)
    await alice.wait_for_event(
        room_id, await alice.send(room_id, {"msgtype": "m.text", "body": "again"})
    )
    alice.close()

    workers = supervisor.children()
    supervisor.kill()
    await eventually(lambda: not any(map(is_running, workers)))


@pytest.mark.parametrize(("tick_s", "rests"), [(0.0, False), (0.01, True)])
async def test_only_a_busy_loop_rests(monkeypatch, tick_s, rests):
    slept = []
    monkeypatch.setattr(ticks, "load", SimpleNamespace(hold_s=lambda _: slept.append(0) or tick_s))
    monkeypatch.setattr(
        ticks, "time", SimpleNamespace(sleep=lambda s: time.sleep(s) or slept.append(s))
    )
    monkeypatch.setattr(ticks, "QUIET_PASS_S", 1.0)
    ticks.Ticks(0.01)
    for _ in range(20):
        await asyncio.sleep(0)
    assert slept
    assert (max(slept) > 0, max(slept) <= 0.011) == (rests, True)
