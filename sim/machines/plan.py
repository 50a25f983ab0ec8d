"""What every machine of a run knows beforehand, from the command line that they all share."""

import sys
from dataclasses import dataclass
from pathlib import Path
from typing import Literal

from sim.options import Options

Action = Literal["kill", "stop", "freeze", "thaw", "start", "slow"]
FEDERATION_PORT = 8448


@dataclass(frozen=True, slots=True)
class Fault:
    stage: int
    """Counted from 1, after the warm-up."""
    second: float
    action: Action
    hosts: list[str]


@dataclass(frozen=True, slots=True)
class Plan:
    options: Options
    storage: list[str]
    fronts: list[str]
    network: str
    loads: list[tuple[float, float]]
    """The rate and length of each stage. The first is the warm-up."""
    faults: list[Fault]
    directory: Path
    preload: tuple[int, int] | None = None
    """How many made-up anchors and blobs the cluster gets before its members."""

    @property
    def servers(self) -> list[str]:
        return self.storage + self.fronts

    @property
    def hosts(self) -> list[str]:
        """The first leads the run."""
        return self.options.host_list + self.servers

    @property
    def server_name(self) -> str:
        return f"{self.storage[0]}:{FEDERATION_PORT}"

    @property
    def kit(self) -> Path:
        """The certificates and the cluster's directory, of which each machine gets a copy."""
        return self.directory / "kit"

    def cairn(self, *arguments: str) -> list[str]:
        program = self.options.program or Path(sys.executable).parent / "cairn"
        return [str(program), *arguments, "--dir", str(self.kit / "data")]

    def node_name(self, host: str) -> str:
        return f"n{self.servers.index(host) + 1}"
