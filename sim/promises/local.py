"""A seeded schedule of faults against a cluster on this machine."""

import asyncio
import contextlib
import math
import random
import shutil
import time
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path

from sim.promises import expiry
from sim.promises.aimed import AIMED_FAULTS, AIMED_HOST_FAULTS
from sim.promises.everyday import roaming
from sim.promises.faults import FAULTS, UNDRAWN_FAULTS, Fault
from sim.promises.host_faults import HOST_FAULTS
from sim.promises.hosts import LOAD_ADDRESS, HostedCairn
from sim.promises.moves import move
from sim.promises.record import Recorder
from sim.promises.rig import NODE_BUDGET_BYTES, Rig, UnhealedError, node_urls
from sim.promises.session import Load, Session, Site
from sim.servers.authority import Authority
from sim.servers.cairn import Cairn
from sim.servers.processes import LaunchError
from sim.target import Target

MOVE = "move"
NAMED_FAULTS = FAULTS | UNDRAWN_FAULTS | HOST_FAULTS
_AIMED = AIMED_FAULTS | AIMED_HOST_FAULTS
_MOVES = [MOVE, *(f"{MOVE}+{name}" for name in FAULTS | HOST_FAULTS)]
SCHEDULE_NAMES = [*NAMED_FAULTS, *_AIMED, *_MOVES]
_QUIET_SECONDS = 8.0
_WORKERS = {"processes.fronts": "1", "processes.shard_workers": "1"}
_BASE_PORT = 9000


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
    expire: bool = False
    """After the audit, make anchors expire and send a late event. It needs hosts."""


def draw_faults(seed: int, count: int, has_hosts: bool) -> list[str]:
    """Consecutive seeds are dealt from one deck, where none comes again until all have come.

    It has each fault by itself, and again during a move.
    """
    plain = [*FAULTS, *(HOST_FAULTS if has_hosts else ())]
    names = [*plain, *(f"{MOVE}+{name}" for name in plain)]

    def card(number: int) -> str:
        deal, place = divmod(number, len(names))
        return random.Random(f"schedule {deal}").sample(names, len(names))[place]

    return [card(seed * count + offset) for offset in range(count)]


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
        roamer = running.enter_context(roaming(target))
        site = Site(roamer, stage.authority.issue())
        if trial.has_hosts:
            identity = stage.authority.issue(LOAD_ADDRESS)
            site = Site(roamer, identity, LOAD_ADDRESS, LOAD_ADDRESS, _BASE_PORT)
        session = Session(trial.load, site, rig, recorder)
        rig.unproven_rooms = session.unproven_rooms
        afterwards = partial(expiry.probe_expired_anchors, rig) if trial.expire else None
        try:
            asyncio.run(
                session.run(lambda: asyncio.to_thread(stage.play, rig, session), afterwards)
            )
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
            settings={
                **_WORKERS,
                "push.allow_networks": "127.0.0.0/8",
                "federation.notaries": "[]",  # Only its room has the key of a dead server.
                "history.min_age": f"{trial.load.min_age_seconds}s",
                **(expiry.SETTINGS if trial.expire else {}),
                **trial.settings,
            },
            standby=standby,
            program=trial.program,
        )
        return self._running.enter_context(_leaving_only_logs(cluster))

    def play(self, rig: Rig, session: Session) -> None:
        """A cluster that does not heal fails the run. The audit still says what it has lost."""
        try:
            self._play_faults(rig, session)
        except UnhealedError as error:
            rig.note("broken", what=str(error))

    def _play_faults(self, rig: Rig, session: Session) -> None:
        time.sleep(_QUIET_SECONDS)
        end = time.monotonic() + self._trial.seconds
        for fault in self._trial.faults:
            if time.monotonic() > end:
                return
            if not isinstance(fault, str):
                fault(rig)
            elif fault in _AIMED:
                session.carry_out(partial(_AIMED[fault], rig))
            elif fault.startswith(MOVE):
                new = self.launch(rig.rng.choice(("rocksdb", "sqlite")), standby=True)
                move(rig, session, new, NAMED_FAULTS.get(fault.removeprefix(f"{MOVE}+")))
            else:
                NAMED_FAULTS[fault](rig)
            rig.linger(1, 3)


@contextlib.contextmanager
def _leaving_only_logs(cluster: Cairn) -> Iterator[Cairn]:
    try:
        with cluster:
            yield cluster
    finally:
        for pattern in ("data/nodes/*/log", "data/nodes/*/engines", "data/nodes/*/vault", "copy-*"):
            for bulk in cluster.directory.glob(pattern):
                shutil.rmtree(bulk, ignore_errors=True)
