"""The options of the workload commands, and the run that they describe."""

import contextlib
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Any, get_args

import click

from sim.matrix.signing import Json
from sim.servers.authority import Authority
from sim.servers.cairn import Cairn
from sim.servers.homeserver import Homeserver
from sim.servers.launching import launched
from sim.servers.ports import free_port
from sim.servers.synapse import Synapse
from sim.servers.synapse_tuned import TunedSynapse
from sim.target import Target
from sim.workloads import parts
from sim.workloads.fleet import Fleet, allow_many_files
from sim.workloads.meddling import Meddling
from sim.workloads.schedule import BURST_SHARE
from sim.workloads.spec import Site, Spec, Workload
from sim.workloads.world import Census

_TARGETS = ("cairn", "synapse", "synapse-postgres", "synapse-sqlite", "external")
_PATH = click.Path(path_type=Path)
_POSITIVE = click.FloatRange(min=0, min_open=True)
_COUNT = click.IntRange(min=1)
_DECORATORS = (
    click.argument("workload", type=click.Choice(get_args(Workload))),
    click.option("--target", type=click.Choice(_TARGETS), default="cairn"),
    click.option("--scale", type=_POSITIVE, default=0.02, help="1 is all of Kettleworth."),
    click.option("--rooms", type=_COUNT, help="This many rooms, whatever the scale."),
    click.option("--history", default=0, help="Membership events put in each large room first."),
    click.option("--seed", type=click.IntRange(min=0), default=1),
    click.option("--seconds", type=_POSITIVE, default=30.0, help="Of load at each rate."),
    click.option("--warmup", default=5.0, help="Seconds of load that are checked but not timed."),
    click.option("--drain", default=15.0, help="Longest wait for deliveries after the load."),
    click.option("--sync-pause", default=0.0, help="Seconds between a member's syncs."),
    click.option(
        "--roaming", is_flag=True, help="Members' requests go to any front, as by a proxy."
    ),
    click.option("--one-port", is_flag=True, help="Members leave the ports for long-polls unused."),
    click.option("--straggle", default=0.0, help="Seconds that the busiest member stays away."),
    click.option(
        "--synapses",
        type=click.FloatRange(0, 1),
        default=0.0,
        help="The share of remote servers that pass for Synapses.",
    ),
    click.option(
        "--round-trip",
        type=click.FloatRange(min=0),
        default=0.0,
        help="Milliseconds to the median remote server and back.",
    ),
    click.option(
        "--speakers",
        type=click.IntRange(min=0),
        default=0,
        help="More servers in the largest room, which send a tenth of all events.",
    ),
    click.option(
        "--burst",
        type=click.FloatRange(min=1, max=1 / BURST_SHARE, max_open=True),
        default=1.0,
        help="One second in ten has this many times the mean rate.",
    ),
    click.option("--devices", type=_COUNT, default=1, help="Of each online member. All sync."),
    click.option("--processes", type=_COUNT, default=4, help="Of the generator, on this machine."),
    click.option("--setup-concurrency", type=_COUNT, default=8, help="Requests per process."),
    click.option(
        "--cores", type=_COUNT, help="Pin the server to this many; the load gets the rest."
    ),
    click.option("--dir", "directory", type=_PATH, help="Keep the server's data and log here."),
    click.option("--nodes", type=_COUNT, default=1, help="cairn: storage nodes."),
    click.option("--shards", type=_COUNT, help="cairn: shards, if not the default."),
    click.option("--engine", default="rocksdb", help="cairn: storage engine."),
    click.option("--budget", help="cairn: disk budget."),
    click.option("--set", "settings", multiple=True, metavar="KEY=VALUE", help="cairn: a setting."),
    click.option("--compact", metavar="AGE", help="cairn: keep compacting what is this old."),
    click.option(
        "--kill",
        "kills",
        type=(_COUNT, _COUNT),
        multiple=True,
        metavar="STAGE NODES",
        help="cairn: kill this many nodes during that timed stage, counted from 1.",
    ),
    click.option("--program", type=_PATH, help="cairn: another build's `cairn` command."),
    click.option("--server-name", help="external: the target's name."),
    click.option("--addresses", help="external: its nodes' TLS ports, as host:port,host:port."),
    click.option("--poll-addresses", help="external: the same nodes' TLS ports for long-polls."),
    click.option("--ca", type=_PATH, help="external: the directory made by `sim certificate`."),
    click.option("--hosts", default="127.0.0.1", help="external: all load machines, with commas."),
    click.option("--bind", default="127.0.0.1", help="external: the address to listen on."),
    click.option("--base-port", default=12000, help="external: the first scripted server's port."),
)


def workload_options(command: Callable[..., Any]) -> Callable[..., Any]:
    for decorate in reversed(_DECORATORS):
        command = decorate(command)
    return command


@dataclass(frozen=True, slots=True)
class Options:
    workload: Workload
    target: str
    scale: float
    rooms: int | None
    history: int
    seed: int
    seconds: float
    warmup: float
    drain: float
    sync_pause: float
    roaming: bool
    one_port: bool
    straggle: float
    round_trip: float
    synapses: float
    speakers: int
    burst: float
    devices: int
    processes: int
    setup_concurrency: int
    cores: int | None
    directory: Path | None
    nodes: int
    shards: int | None
    engine: str
    budget: str | None
    settings: tuple[str, ...]
    compact: str | None
    kills: tuple[tuple[int, int], ...]
    program: Path | None
    server_name: str | None
    addresses: str | None
    poll_addresses: str | None
    ca: Path | None
    hosts: str
    bind: str
    base_port: int

    @property
    def spec(self) -> Spec:
        return Spec(
            self.workload,
            self.seed,
            Census.at(self.scale, self.rooms, self.speakers, self.devices),
            history=self.history,
            sync_pause_seconds=self.sync_pause,
            roaming=self.roaming,
            straggle_seconds=self.straggle,
            round_trip_seconds=self.round_trip / 1000,
            synapse_share=self.synapses,
            burst=self.burst,
            first_timed_stage=1 + bool(self.warmup),
            setup_concurrency=self.setup_concurrency,
        )

    @property
    def host_list(self) -> list[str]:
        return self.hosts.split(",")

    @contextlib.contextmanager
    def prepare(self, part: int = 0) -> Iterator[tuple[Fleet, Homeserver | None]]:
        """Start the target unless it is external, and populate it."""
        allow_many_files()
        spec = self.spec
        cells = range(spec.census.cells)[part :: len(self.host_list)]
        if not cells or part >= len(self.host_list):
            raise click.UsageError(f"there is no part {part} with these --hosts at this --scale")
        with contextlib.ExitStack() as running:
            if self.target == "external":
                server, site = None, self._external_site(part)
            else:
                server = running.enter_context(launched(self._server, self.directory, self.cores))
                names = tuple(f"127.0.0.1:{free_port()}" for _ in spec.census.all_servers)
                target = replace(spread(server), poll_urls=self._poll_urls(server))
                site = Site(target, names, server.authority.issue(), "127.0.0.1")
                site = replace(site, gateways=tuple(f"127.0.0.1:{free_port()}" for _ in cells))
            fleet = running.enter_context(Fleet(spec, site, cells, self.processes))
            click.echo(f"Setting up {spec.census}", err=True)
            started = time.monotonic()
            fleet.set_up()
            click.echo(f"Set up in {time.monotonic() - started:.0f} s", err=True)
            yield fleet, server

    def meddling(self, server: Homeserver | None) -> Meddling | None:
        if not (self.compact or self.kills):
            return None
        if not isinstance(server, Cairn):
            raise click.UsageError("--compact and --kill need --target cairn")
        kills = {stage + bool(self.warmup): count for stage, count in self.kills}
        return Meddling(server, self.compact, kills)

    def external_target(self) -> Target:
        if not (self.server_name and self.addresses and self.ca and (self.ca / "ca.key").exists()):
            raise click.UsageError("an external target needs --server-name, --addresses and --ca")
        urls = tuple(f"https://{address}" for address in self.addresses.split(","))
        polls = self.poll_addresses.split(",") if self.poll_addresses else []
        poll_urls = tuple(f"https://{address}" for address in polls)
        return Target(self.server_name, urls, Authority(self.ca).certificate, poll_urls=poll_urls)

    def poll_urls_in(self, status: Json) -> tuple[str, ...]:
        """From `cairn status`. An earlier release has none."""
        nodes = [] if self.one_port else status["nodes"]
        return tuple(node["tls_poll_url"] for node in nodes if "tls_poll_url" in node)

    def _poll_urls(self, server: Homeserver) -> tuple[str, ...]:
        return self.poll_urls_in(server.status()) if isinstance(server, Cairn) else ()

    def _external_site(self, part: int) -> Site:
        target = self.external_target()
        authority = Authority(target.ca_certificate.parent)
        return Site(
            target,
            parts.server_names(self.spec.census, self.host_list, self.base_port),
            authority.issue(self.host_list[part]),
            self.bind,
            gateways=parts.gateways(self.spec.census, self.host_list[part], self.base_port),
        )

    def _server(self, directory: Path) -> Homeserver:
        authority = Authority(directory / "ca")
        if self.target == "synapse-sqlite":
            return Synapse(directory, authority, log_level="WARNING")
        if self.target != "cairn":
            return TunedSynapse(directory, authority, workers=self.target == "synapse")
        return Cairn(
            directory,
            authority,
            nodes=self.nodes,
            shards=self.shards,
            engine=self.engine,
            budget=self.budget,
            settings=dict(setting.partition("=")[::2] for setting in self.settings),
            program=self.program,
        )


def spread(server: Homeserver) -> Target:
    """Nodes that share a port race for its connections, so use each node's own."""
    target = Target.of(server)
    if isinstance(server, Cairn) and len(nodes := server.status()["nodes"]) > 1:
        return replace(target, urls=tuple(node["federation_url"] for node in nodes))
    return target
