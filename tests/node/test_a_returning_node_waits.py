"""A node that finds new keys on its return stops only if it is refused, and not for a silence."""

import asyncio
import shutil
from contextlib import closing
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from cairn.cluster.deployment import certificates, reserve_keys
from cairn.cluster.deployment.access import Access
from cairn.cluster.deployment.home import Home
from cairn.cluster.roster import NodeEntry, Roster
from cairn.net.rpc.peers import Server
from cairn.node import supervisor
from cairn.runtime.errors import Unavailable
from sim.servers.ports import free_ports
from tests.node.test_secrets_as_people_save_them import KEY, founded


@pytest.mark.parametrize("is_listed", [True, False], ids=["listed", "removed"])
async def test_only_a_refusal_stops_it(tmp_path, monkeypatch, is_listed):
    monkeypatch.setattr(supervisor, "COMING_BACK_S", 0)
    (tmp_path / "up").mkdir()
    up, port = founded(tmp_path / "up", KEY), free_ports(1)
    roster = Roster(2, [NodeEntry(name, "127.0.0.1", port, 1, 2) for name in "ab"])
    up.write_charter(replace(up.read_charter(), roster=roster))
    down = Home(shutil.copytree(up.path, tmp_path / "down"))
    (down.nodes / "b").mkdir(parents=True)
    (down.nodes / "b/reserve-0.pem").write_bytes(reserve := certificates.next_key(down, roster))
    trust = certificates.new_trust(up)
    listed = [certificates.draw_key(up, roster, trust)]
    listed += [certificates.public_half(reserve)] * is_listed
    roster = replace(roster, version=3, trust=replace(trust, certificates=listed))
    up.write_charter(replace(up.read_charter(), roster=roster))

    calls, outcomes = [], []
    node = SimpleNamespace(
        _access=Access(down),
        _entry=roster.find("b"),
        _has_heard_log=False,
        _start_again=lambda: outcomes.append("came back"),
        _request_stop=lambda _: outcomes.append("stopped"),
    )
    with closing(Server()) as server:
        server.provide(up, reserve_keys.read_roster)
        answer = server.handlers[name := reserve_keys.read_roster.name]

        def answer_late(*call):
            calls.append(call)
            if len(calls) > 1:
                answer(*call)
            else:
                connection, number, _ = call
                connection.refuse(number, Unavailable("The call was not answered in time"))

        server.handlers[name] = answer_late
        tls = certificates.issue(up, "127.0.0.1", roster=roster).context(is_server=True)
        await server.listen(f"127.0.0.1:{port}", tls)
        async with asyncio.timeout(120):
            while not outcomes:
                await supervisor.Supervisor._check_access(node)
    await node._access.close()
    assert outcomes == ["came back" if is_listed else "stopped"]
