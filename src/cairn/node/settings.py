"""The settings of a node's own processes and ports."""

from typing import Annotated, Literal

from msgspec import Meta

from cairn.cluster.settings import Seconds, Section

MAX_WORKERS = 64
WorkerCount = Annotated[int, Meta(ge=0, le=MAX_WORKERS)]


class ProcessSettings(Section, frozen=True):
    table = "processes"

    shard_workers: WorkerCount = 0
    """For each storage node. 0 chooses from the number of cores."""
    fronts: WorkerCount = 0
    """For each node. 0 chooses from the number of cores."""
    drain_timeout: Seconds = Seconds(20)
    """How long a stopping node waits for others to take over its shards."""
    log_level: Literal["debug", "info", "warning", "error"] = "info"


class HttpSettings(Section, frozen=True):
    table = "http"

    plain_host: str = "127.0.0.1"
    """The address of the port without TLS."""
    tls_host: str = ""
    """The address of the port with TLS. Empty means every address."""


class TlsSettings(Section, frozen=True):
    table = "tls"

    certificate: str = ""
    """A PEM file with the public port's certificate chain. Empty means self-signed."""
    key: str = ""
    """A PEM file with that certificate's key."""

    def __post_init__(self) -> None:
        if bool(self.certificate) != bool(self.key):
            raise ValueError("Give both tls.certificate and tls.key, or neither")


class UpSettings(Section, frozen=True):
    table = "up"

    restart_nodes: bool = True
    """Whether `cairn up` starts a node again when it dies."""
