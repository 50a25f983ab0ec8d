"""A seeded schedule of faults against a cluster on this machine."""

import asyncio
import contextlib
import math
import random
import shutil
import time
from collections.abc import Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path

from sim.promises.doors import Doors
from sim.promises.faults import FAULTS, UNDRAWN_FAULTS, Fault
from sim.promises.host_faults import HOST_FAULTS
from sim.promises.hosts import LOAD_ADDRESS, HostedCairn
from sim.promises.record import Recorder
from sim.promises.rig import NODE_BUDGET_BYTES, Rig, node_urls, wait_healthy
from sim.promises.session import Load, Session, Site
from sim.servers.authority import Authority
from sim.servers.cairn import Cairn
from sim.servers.processes import LaunchError
from sim.target import Target

MOVE = "move"
NAMED_FAULTS = FAULTS | UNDRAWN_FAULTS | HOST_FAULTS
_QUIET_SECONDS = 8.0
_WORKERS = {"processes.fronts": "1", "processes.shard_workers": "1"}
_MOVE_ATTEMPTS = 10
_PEER_PORT = 9000


@dataclass(frozen=True, slots=True)
class Trial:
    load: Load
    faults: Sequence[str | Fault]
    nodes: int = 5
    engine: str = "rocksdb"
    settings: Mapping[str, str] = field(default_factory=dict)
    program: Path | None = None
    seconds: float = math.inf
    """No fault starts later than this."""
    has_hosts: bool = False
    """Give each node a host of its own. The process must have been isolated."""


def draw_faults(seed: int, count: int, has_hosts: bool) -> list[str]:
    """None comes again until all have come."""
    rng, names = (
        random.Random(f"schedule {seed}"),
        [*FAULTS, MOVE, *(HOST_FAULTS if has_hosts else ())],
    )
    rounds = (rng.sample(names, len(names)) for _ in range(0, count, len(names)))
    return [name for each in rounds for name in each][:count]


def run_trial(trial: Trial, directory: Path) -> Path:
    """Returns the record. The clusters' output stays beside it, and their bulky data does not."""
    directory.mkdir(parents=True, exist_ok=True)
    path = directory / "record.jsonl.gz"
    with contextlib.ExitStack() as running:
        recorder = running.enter_context(contextlib.closing(Recorder(path)))
        stage = _Stage(trial, directory, running)
        cluster = stage.launch(trial.engine)
        rig = Rig(cluster, recorder, trial.load.seed)
        target = Target(cluster.server_name, node_urls(cluster), stage.authority.certificate)
        site = Site(target, stage.authority.issue())
        if trial.has_hosts:
            names = [f"{LOAD_ADDRESS}:{_PEER_PORT + n}" for n in range(len(site.peer_names))]
            site = Site(target, stage.authority.issue(LOAD_ADDRESS), names, LOAD_ADDRESS)
        session = Session(trial.load, site, rig, recorder)
        try:
            asyncio.run(session.run(lambda: asyncio.to_thread(stage.play, rig, session.doors)))
        except LaunchError as error:
            recorder.note("broken", what=str(error))
    return path


class _Stage:
    def __init__(self, trial: Trial, directory: Path, running: contextlib.ExitStack) -> None:
        self.authority = Authority(directory / "ca")
        self._trial = trial
        self._directory = directory
        self._running = running
        self._launched = 0

    def launch(self, engine: str, *, standby: bool = False) -> Cairn:
        trial = self._trial
        first = 1 + self._launched * trial.nodes
        self._launched += 1
        cluster = (partial(HostedCairn, first=first) if trial.has_hosts else Cairn)(
            self._directory / f"cluster{self._launched}",
            self.authority,
            nodes=trial.nodes,
            engine=engine,
            budget=str(NODE_BUDGET_BYTES * trial.nodes),
            settings={**_WORKERS, **trial.settings},
            standby=standby,
            program=trial.program,
        )
        return self._running.enter_context(_leaving_only_logs(cluster))

    def play(self, rig: Rig, doors: Doors) -> None:
        time.sleep(_QUIET_SECONDS)
        end = time.monotonic() + self._trial.seconds
        for fault in self._trial.faults:
            if time.monotonic() > end:
                return
            if fault == MOVE:
                self._move(rig, doors)
            else:
                (NAMED_FAULTS[fault] if isinstance(fault, str) else fault)(rig)
            rig.linger(1, 3)

    def _move(self, rig: Rig, doors: Doors) -> None:
        """Nodes of either cluster fail during the copy and the cutover. The old one then stops."""
        old = rig.cluster
        new = self.launch(rig.rng.choice(("rocksdb", "sqlite")), standby=True)
        with rig.fault("move, with kills and pauses"):
            _command_under_fire(rig, (old, new), "move", "start", "--to", str(new.data))
            wait_healthy(new)
            doors.urls = [*node_urls(old), *node_urls(new)]
            _command_under_fire(rig, (old, new), "move", "cutover")
            rig.cluster = new
            rig.linger(2, 4)
            doors.urls = list(node_urls(new))
            old.stop()


def _command_under_fire(rig: Rig, clusters: tuple[Cairn, Cairn], *command: str) -> None:
    """A move's commands may fail while nodes do, and must succeed when they are run again."""
    old, hit = clusters[0], rig.rng.choice(clusters)
    victims = rig.minority(hit)
    harm, undo = rig.rng.choice(((hit.kill, hit.restart), (hit.pause, hit.resume)))
    with ThreadPoolExecutor() as threads:
        first = threads.submit(old.run, *command, check=False)
        rig.linger(0.5, 3.0)
        harm(*victims)
        rig.linger()
        undo(*victims)
        result = first.result()
    for _ in range(_MOVE_ATTEMPTS):
        if result.returncode == 0:
            wait_healthy(clusters[command[1] == "cutover"])
            return
        time.sleep(3)
        result = old.run(*command, check=False)
    raise LaunchError(f"cairn {' '.join(command)} keeps failing: {result.stdout}{result.stderr}")


@contextlib.contextmanager
def _leaving_only_logs(cluster: Cairn) -> Iterator[Cairn]:
    try:
        with cluster:
            yield cluster
    finally:
        for pattern in ("data/nodes/*/log", "data/nodes/*/engines", "data/nodes/*/vault", "copy-*"):
            for bulk in cluster.directory.glob(pattern):
                shutil.rmtree(bulk, ignore_errors=True)
