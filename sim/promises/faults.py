"""The faults that one machine can stage. Each leaves the cluster healthy."""

import re
import signal
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor

import psutil

from sim.promises.rig import NODE_BUDGET_BYTES, Rig
from sim.servers.cairn import Node
from sim.servers.processes import LaunchError, files_under, is_running, send_signal

Fault = Callable[[Rig], None]

_HANDOVER = re.compile(r"Handing shard \d+ over to ([^/]+)/")


def _kill(rig: Rig, name: str, victims: Sequence[Node]) -> None:
    with rig.fault(name, victims):
        rig.cluster.kill(*victims)
        rig.linger()
        rig.cluster.restart(*victims)


def _pause(rig: Rig, name: str, victims: Sequence[Node]) -> None:
    with rig.fault(name, victims):
        rig.cluster.pause(*victims)
        rig.linger(6, 12)
        rig.cluster.resume(*victims)


def _erase(rig: Rig, name: str, victims: Sequence[Node], *, replace: bool = False) -> None:
    with rig.fault(name, victims):
        rig.cluster.erase(*victims)
        rig.linger()
        (rig.replace if replace else rig.cluster.restart)(*victims)


def _others(rig: Rig, first: Sequence[Node]) -> list[Node]:
    names = {node.name for node in first}
    return rig.rng.sample([n for n in rig.cluster.nodes() if n.name not in names], len(first))


def _stutter(rig: Rig) -> None:
    """Pauses about as long as a lease, so that owners wake on either side of being deposed."""
    victims = rig.pick(1)
    with rig.fault("stutter", victims):
        for _ in range(4):
            rig.cluster.pause(*victims)
            rig.linger(1.0, 4.0)
            rig.cluster.resume(*victims)
            rig.linger(0.1, 1.0)


def _strike_processes(rig: Rig) -> None:
    """A worker or an etcd fails alone, while the rest of its node goes on."""
    nodes = rig.cluster.nodes()
    with rig.fault("kill and pause single processes"):
        for _ in range(6):
            process = rig.rng.sample(rig.processes(rig.rng.choice(nodes)), 1)
            if rig.rng.random() < 0.5:
                send_signal(process, signal.SIGKILL)
            else:
                send_signal(process, signal.SIGSTOP)
                rig.linger(2, 7)
                send_signal(process, signal.SIGCONT)
            rig.linger(1, 4)


def _strike_supervisor(rig: Rig) -> None:
    """The one beside etcd's leader, through which all commits pass. Its workers are left alone."""
    node = rig.leader()
    supervisor = [psutil.Process(node.pid)]
    with rig.fault("pause and kill the leader's supervisor", [node]):
        send_signal(supervisor, signal.SIGSTOP)
        rig.linger(3, 8)
        send_signal(supervisor, signal.SIGCONT)
        rig.linger(1, 4)
        send_signal(supervisor, signal.SIGKILL)
        rig.linger()
        rig.cluster.kill(node)
        rig.cluster.restart(node)


def _storm(rig: Rig) -> None:
    """Nodes die with no regard for the majority, and often before they have rejoined."""
    with rig.fault("storm of kills"):
        for _ in range(6):
            running = [node for node in rig.cluster.nodes() if node.up]
            victims = rig.rng.sample(
                running, rig.rng.randint(0, len(running) // 2 + 1) if running else 0
            )
            rig.cluster.kill(*victims)
            rig.linger(0, 2)
            rig.cluster.restart(*victims)
            rig.linger(1, 6)


def _drain(rig: Rig, node: Node, *, by_command: bool = False) -> None:
    with rig.fault("drain and restart one", [node]):
        if by_command:
            rig.cluster.run("node", "drain", node.name)
        supervisor = psutil.Process(node.pid)
        supervisor.terminate()
        while is_running(supervisor):
            rig.linger(0.1, 0.1)
        rig.cluster.restart(node)


def _restart_in_turn(rig: Rig) -> None:
    for node in rig.cluster.nodes():
        _drain(rig, node, by_command=True)


def _kill_in_drains(rig: Rig) -> None:
    """Each node is drained twice. As its first shard moves, it dies, and then the heir does."""
    for name in [node.name for node in rig.cluster.nodes()]:
        for dying in ("owner", "heir"):
            nodes = {node.name: node for node in rig.cluster.nodes()}
            with (
                rig.fault(f"kill the {dying} in a drain", [nodes[name]]),
                ThreadPoolExecutor() as pool,
            ):
                earlier = len(_heirs_of(nodes[name]))
                command = pool.submit(rig.cluster.run, "node", "drain", name, check=False)
                while not (heirs := _heirs_of(nodes[name])[earlier:]):
                    if command.done():
                        raise LaunchError(f"{name} moved no shard: {command.result().stderr}")
                    time.sleep(0.01)
                rig.linger(0, 0.1)
                victim = nodes[name if dying == "owner" else heirs[0]]
                rig.cluster.kill(victim)
                rig.linger()
                rig.cluster.restart(victim)
                command.result()
                rig.cluster.run("node", "resume", name)


def _heirs_of(node: Node) -> list[str]:
    """From its log, as `cairn status` takes longer than a handover."""
    logs = sorted(files_under(node.directory / "process-logs"), reverse=True)
    return [heir for path in logs for heir in _HANDOVER.findall(path.read_text(errors="replace"))]


def _roll_back(rig: Rig) -> None:
    victims = rig.minority()
    with rig.fault("copy disks", victims):
        rig.copy_disks(victims)
    rig.linger(10, 20)
    with rig.fault("roll back minority", victims):
        rig.cluster.kill(*victims)
        rig.roll_back(victims)
        rig.cluster.restart(*victims)


def _lose_the_overlap(rig: Rig) -> None:
    """The order in which stock etcd loses a write.

    A bare majority takes writes and stops. One of it is rolled back, and starts with those that
    missed the writes. Only later does the rest return.
    """
    cluster, behind = rig.cluster, rig.minority()
    names = {node.name for node in behind}
    majority = [node for node in cluster.nodes() if node.name not in names]
    # Of four nodes that would be two, which is no minority.
    rolled = majority[: min(len(majority) - len(behind), len(behind))]
    with rig.fault("old disk joins those left behind", [*behind, *rolled]):
        rig.copy_disks(rolled)
        rig.linger(2, 3)
        cluster.kill(*behind)
        rig.linger(8, 10)
        cluster.kill(*majority)
        rig.roll_back(rolled)
        cluster.restart(*behind, *rolled)
        rig.linger(10, 12)
        cluster.restart(*majority[len(rolled) :])


def _flip_fragments(rig: Rig) -> None:
    victims = rig.minority()
    with rig.fault("flip fragments", victims):
        for damaged in [rig.flip_bytes(node.directory / "vault", 0.5) for node in victims]:
            rig.wait_scrubbed(damaged)


def _corrupt_engines(rig: Rig) -> None:
    victims = rig.minority()
    with rig.fault("corrupt engines", victims):
        rig.cluster.kill(*victims)
        for node in victims:
            rig.flip_bytes(node.directory / "engines", 0.7)
        rig.cluster.restart(*victims)


def _erase_twice(rig: Rig) -> None:
    first = rig.minority()
    _erase(rig, "erase and replace minority", first, replace=True)
    _erase(rig, "erase the others", _others(rig, first))


def _pause_then_erase(rig: Rig) -> None:
    """Whatever was written during the pause is only on nodes that were awake."""
    cluster, first = rig.cluster, rig.minority()
    second = _others(rig, first)
    with rig.fault("pause minority, erase the others", [*first, *second]):
        cluster.pause(*first)
        rig.linger(12, 18)
        cluster.resume(*first)
        cluster.erase(*second)
        rig.linger()
        cluster.restart(*second)


def resize(rig: Rig) -> None:
    """Two nodes come and two others go. The any-minority promise must hold at each size."""
    leaving = rig.pick(2)
    with rig.fault("add two nodes"):
        rig.set_budget(NODE_BUDGET_BYTES * (len(rig.cluster.nodes()) + len(leaving)))
        for _ in leaving:
            rig.cluster.run("node", "add")
    _erase(rig, "erase minority", rig.minority())
    with rig.fault("remove two nodes", leaving):
        rig.note("removal")
        rig.cluster.run("node", "remove", *(node.name for node in leaving))
    _erase(rig, "erase minority", rig.minority())


def stay_down(rig: Rig) -> None:
    """For longer than any of the server's own timeouts, retries and stored replies last."""
    victims = rig.minority()
    with rig.fault("pause minority for five minutes", victims):
        rig.cluster.pause(*victims)
        rig.linger(300, 300)
        rig.cluster.resume(*victims)


UNDRAWN_FAULTS: dict[str, Fault] = {
    "resize": resize,
    "stay-down": stay_down,
    "rolling-restart": _restart_in_turn,
    "kill-in-drain": _kill_in_drains,
}
"""Only by name: the first needs `cairn up`, and the others are slow."""
FAULTS: dict[str, Fault] = {
    "kill": lambda rig: _kill(rig, "kill one", rig.pick(1)),
    "pause": lambda rig: _pause(rig, "pause one", rig.pick(1)),
    "stutter": _stutter,
    "drain": lambda rig: _drain(rig, *rig.pick(1)),
    "processes": _strike_processes,
    "supervisor": _strike_supervisor,
    "storm": _storm,
    "kill-leader": lambda rig: _kill(rig, "kill leader", [rig.leader()]),
    "pause-leader": lambda rig: _pause(rig, "pause leader", [rig.leader()]),
    "kill-holders": lambda rig: _kill(rig, "kill owner and standby", rig.owner_and_standby()),
    "pause-holders": lambda rig: _pause(rig, "pause owner and standby", rig.owner_and_standby()),
    "kill-minority": lambda rig: _kill(rig, "kill minority", rig.minority()),
    "pause-minority": lambda rig: _pause(rig, "pause minority", rig.minority()),
    "kill-all": lambda rig: _kill(rig, "kill all", rig.cluster.nodes()),
    "erase": lambda rig: _erase(rig, "erase minority", rig.minority()),
    "roll-back": _roll_back,
    "lose-overlap": _lose_the_overlap,
    "flip": _flip_fragments,
    "corrupt-engine": _corrupt_engines,
    "erase-twice": _erase_twice,
    "pause-then-erase": _pause_then_erase,
}
