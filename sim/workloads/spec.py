"""What to run. Every load process and machine of a run gets the same `Spec`."""

from dataclasses import dataclass
from pathlib import Path
from typing import Literal

from sim.servers.authority import Identity
from sim.target import Target
from sim.workloads.world import Census

Workload = Literal["everyday", "bulk", "sliding", "morning"]
"""`sliding` is the traffic of `everyday`, read by sliding sync. `morning` has that traffic too,
with pushers, both kinds of sync, and a rush in which every device reconnects."""


@dataclass(frozen=True, slots=True)
class Spec:
    workload: Workload
    seed: int
    census: Census
    history: int = 0
    """Membership events to put into each large room beforehand."""
    sync_pause_seconds: float = 0.0
    roaming: bool = False
    straggle_seconds: float = 0.0
    """For how long, from the start of each longer stage, the busiest member stops syncing."""
    round_trip_seconds: float = 0.0
    """To the median remote server."""
    synapse_share: float = 0.0
    """Of the scripted servers, which pass for Synapses."""
    burst: float = 1.0
    """The rate in a burst, over the mean rate."""
    first_timed_stage: int = 1
    verify_every: int = 16
    setup_concurrency: int = 8
    setup_timeout_seconds: float = 900.0


@dataclass(frozen=True, slots=True)
class Site:
    """Where the load runs."""

    target: Target
    server_names: tuple[str, ...]
    """Of all scripted servers, on whichever machine."""
    identity: Identity
    bind: str
    trails: Path | None = None
    """A directory for the evidence of readers who fall behind or get a wrong order."""
    gateways: tuple[str, ...] = ()
    """For each cell, a host and port that a push gateway may take."""


@dataclass(frozen=True, slots=True)
class Stage:
    """A stretch of load at one rate. A run has up to 255, one after another."""

    number: int
    rate: float
    seconds: float
    start: float
    """Unix time."""
    until: str | None = None
    """A file whose appearance ends the stage early."""

    @property
    def is_called_off(self) -> bool:
        return self.until is not None and Path(self.until).exists()
