"""Faults of networks, disks and clocks, for a cluster whose nodes have their own."""

import contextlib
from collections.abc import Callable, Iterator, Sequence

from sim.promises.faults import Fault
from sim.promises.hosts import Host, HostedCairn
from sim.promises.rig import Rig, node_urls
from sim.servers.cairn import Node

_SLOW_LINK = "tbf rate 1mbit burst 16kb latency 300ms"
_CLOCK_JUMPS_SECONDS = (-7200, -90, 90, 7200)


def _hosts(rig: Rig, nodes: Sequence[Node]) -> list[Host]:
    if not isinstance(rig.cluster, HostedCairn):
        raise TypeError("this fault needs --hosts")
    return [rig.cluster.hosts[node.name] for node in nodes]


def _partition(
    rig: Rig, name: str, cut_off: Sequence[Node], *, mute: bool = True, deaf: bool = True
) -> None:
    """Clients and remote servers still reach every node."""
    few = _hosts(rig, cut_off)
    rest = [host for host in _hosts(rig, rig.cluster.nodes()) if host not in few]
    with rig.fault(name, cut_off), contextlib.ExitStack() as cuts:
        for host in few if mute else ():
            cuts.enter_context(host.unheard_by(rest))
        for host in rest if deaf else ():
            cuts.enter_context(host.unheard_by(few))
        rig.linger(10, 20)


def _cut_links(rig: Rig, name: str, *, both_ways: bool) -> None:
    """No clean sides: each node loses its way to one other."""
    hosts = _hosts(rig, rig.pick(len(rig.cluster.nodes())))
    with rig.fault(name), contextlib.ExitStack() as cuts:
        for host, other in zip(hosts[::2], hosts[1::2], strict=False):
            cuts.enter_context(host.unheard_by([other]))
            if both_ways:
                cuts.enter_context(other.unheard_by([host]))
        rig.linger(10, 20)


Cut = contextlib.AbstractContextManager[None]


def cut_one_link(rig: Rig, use: Callable[[str, Cut], None]) -> None:
    """`use` is given the URL of one end, and makes the cut, of both ways, when it is ready."""
    near, far = _hosts(rig, pair := rig.pick(2))

    @contextlib.contextmanager
    def cut() -> Iterator[None]:
        with far.unheard_by([near]), near.unheard_by([far]):
            yield

    url = next(url for url in node_urls(rig.cluster) if f"//{near.address}:" in url)
    with rig.fault("cut one link", pair):
        use(url, cut())


def _slow_links(rig: Rig) -> None:
    victims = rig.minority()
    with rig.fault("slow links", victims), contextlib.ExitStack() as shaping:
        for host in _hosts(rig, victims):
            shaping.enter_context(host.shaped_link(_SLOW_LINK))
        rig.linger(10, 20)


def _slow_disks(rig: Rig) -> None:
    victims = rig.minority()
    with rig.fault("slow disks", victims):
        for _ in range(6):
            with contextlib.ExitStack() as stalls:
                for host in _hosts(rig, victims):
                    stalls.enter_context(host.stalled_disk())
                rig.linger(0.3, 4.0)
            rig.linger(0.1, 0.5)


def _jump_clocks(rig: Rig) -> None:
    hosts = _hosts(rig, rig.cluster.nodes())
    with rig.fault("clock jumps"):
        for _ in range(3):
            for host in hosts:
                host.shift_clock(rig.rng.choice(_CLOCK_JUMPS_SECONDS))
            rig.linger()
        for host in hosts:
            host.shift_clock(0)


def _fill_disks(rig: Rig) -> None:
    """A node that ends meanwhile is started again afterwards, as its service manager would."""
    victims = rig.minority()
    with rig.fault("full disks", victims):
        for _ in range(30):
            for host in _hosts(rig, victims):
                host.fill_disk()
            rig.linger(0.5, 0.5)
        for host in _hosts(rig, victims):
            host.free_disk()
        rig.linger(2, 2)
        rig.cluster.restart(*(node for node in rig.cluster.nodes() if not node.up))


def _cut_power(rig: Rig, name: str, victims: Sequence[Node]) -> None:
    with rig.fault(name, victims):
        rig.cluster.kill(*victims)
        for host in _hosts(rig, victims):
            host.lose_unsynced_writes()
        rig.cluster.restart(*victims)


HOST_FAULTS: dict[str, Fault] = {
    "partition": lambda rig: _partition(rig, "partition minority", rig.minority()),
    "partition-leader": lambda rig: _partition(rig, "partition leader", [rig.leader()]),
    "mute": lambda rig: _partition(rig, "minority cannot send", rig.minority(), deaf=False),
    "deaf": lambda rig: _partition(rig, "minority cannot hear", rig.minority(), mute=False),
    "cut-links": lambda rig: _cut_links(rig, "cut single links", both_ways=False),
    "cut-links-both-ways": lambda rig: _cut_links(rig, "cut links both ways", both_ways=True),
    "slow-links": _slow_links,
    "slow-disks": _slow_disks,
    "clocks": _jump_clocks,
    "full-disks": _fill_disks,
    "power-minority": lambda rig: _cut_power(rig, "power loss of minority", rig.minority()),
    "power-all": lambda rig: _cut_power(rig, "power loss of all", rig.cluster.nodes()),
}
