"""The settings of a node's own processes and ports."""

from typing import Annotated, Literal

from msgspec import Meta

from cairn.cluster.settings import Seconds, Section

MAX_WORKERS = 64
WorkerCount = Annotated[int, Meta(ge=0, le=MAX_WORKERS)]


class ProcessSettings(Section, frozen=True):
    table = "processes"

    shard_workers: WorkerCount = 0
    """For each storage node. 0 chooses from the cores and the memory."""
    fronts: WorkerCount = 0
    """For each node. 0 chooses from the cores and the memory."""
    drain_timeout: Seconds = Seconds(20)
    """How long a stopping node may take to hand over its shards and clients."""
    tick_ms: Annotated[int, Meta(ge=0, le=50)] = 0
    """The longest that a busy front rests, so as to work in batches. 0 is never.

    10 saves about 5% of the workers' CPU, and 25 about 11%. It is off because each reply is then
    about that much later. Use it where CPU costs more than latency. See journal/cheap-requests.md.
    """
    exchange_tick_ms: Annotated[int, Meta(ge=0, le=50)] | None = None
    """How long messages to other nodes wait, to share a packet. 0 is never.

    Unless it is set, they wait 8 ms while a large cluster is busy. See journal/exchange.md.
    """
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
    group: Literal["system", "P-256", "P-384"] = "system"
    """The only key exchange that the public port offers, in place of the system's list.

    Where that list begins with P-384, P-256 makes a handshake seven times cheaper. It is not the
    default, since the system's policy is its owner's choice. See journal/no-native-module.md.
    """

    def __post_init__(self) -> None:
        if bool(self.certificate) != bool(self.key):
            raise ValueError("Give both tls.certificate and tls.key, or neither")


class StartSettings(Section, frozen=True):
    table = "start"

    wait: Seconds = Seconds(0)
    """How long a majority waits for silent nodes before it declares them lost. 0 is for ever.

    It brings a cluster back from a power cut with no operator. It is off because a silent node may
    have the only copy of a write, if another's disk is old. Use it where disks are never rolled
    back. See journal/bugs/dead-machine-at-start.md.
    """


class EvictionSettings(Section, frozen=True):
    table = "eviction"

    after: Seconds = Seconds(24 * 3600)
    """How long a storage node may be down before its data is rebuilt on the others. 0 is never."""


class UpSettings(Section, frozen=True):
    table = "up"

    restart_nodes: bool = True
    """Whether `cairn up` starts a node again when it dies."""
