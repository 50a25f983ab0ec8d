"""One node has lost its route to other servers, and is otherwise well."""

from cairn.cluster.front import Front
from cairn.federation.send.front import blame, sender
from cairn.federation.send.front.transmitter import Transmitter
from tests.federation.test_own_outages import log, rig, skip  # noqa: F401
from tests.rigs.waiting import eventually

SERVERS = [f"s{number}.test" for number in range(12)]


async def test_its_duties_go_to_a_front_that_reaches_others(rig, skip, tmp_path, monkeypatch):  # noqa: F811
    local, shut_in, attempt = rig.local, [], Transmitter._attempt

    async def attempt_unless_shut_in(self, transaction):
        """The first front to try is the one with no route."""
        shut_in[:] = shut_in or [self._equipment]
        return 0 if self._equipment is shut_in[0] else await attempt(self, transaction)

    monkeypatch.setattr(Transmitter, "_attempt", attempt_unless_shut_in)
    monkeypatch.setattr(blame, "SILENCE_S", 0.5)
    clusters = [local.add_front()[0] for _ in range(2)]
    await eventually(lambda: all(len(each.view.fronts()) == 3 for each in clusters))
    fronts = [
        Front(each.node, local.server_name, tmp_path / "key", local.settings, each)
        for each in (local.cluster, *clusters)
    ]
    senders = {front: front.service(sender.Sender) for front in fronts}
    try:
        await log(rig, [b"1"], SERVERS)
        await eventually(lambda: all(rig.taken[server] for server in SERVERS))
        [idle] = [front for front, each in senders.items() if each._equipment is shut_in[0]]
        await eventually(lambda: not any(map(idle.is_in_charge, range(3))))
        skip(blame.ASIDE_S, is_running=True)
        await eventually(lambda: any(map(idle.is_in_charge, range(3))))
    finally:
        for front in fronts:
            front.stop()


def test_servers_that_are_only_slow_shut_no_front_in(skip):  # noqa: F811
    faults = blame.OwnFaults()
    for server in SERVERS:
        faults.note_asked(server)
    skip(2 * blame.SILENCE_S, is_running=True)
    assert not faults.is_shut_in()
    for server in SERVERS:
        faults.note_unreached(server)
    assert faults.is_shut_in()
