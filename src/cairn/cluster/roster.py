"""The nodes of a cluster. The log holds the roster, and each machine keeps a copy to start from."""

import msgspec

ROSTER_KEY = b"n/roster"
MAX_STORAGE_NODES = 31

_EXCHANGE = 7
_LOG_CLIENT, _LOG_PEER, _LEDGER, _LOG_SPARE, _FIRST_WORKER = 1, 2, 8, 9, 10
_POLLS, _TLS_POLLS = 76, 77


class NodeEntry(msgspec.Struct, frozen=True):
    name: str
    host: str
    internal_port: int
    """The first of the ports on which the node talks to the others."""
    port: int
    federation_port: int
    is_storage: bool = True
    is_leaving: bool = False
    """Its data is being moved to the others."""
    generation: int = 0
    """How many times it has been replaced."""

    @property
    def role(self) -> str:
        return "leaving" if self.is_leaving else "storage" if self.is_storage else "front"

    @property
    def poll_ports(self) -> tuple[int, int]:
        """For long-polls, without TLS and with it. They serve all that the public ports do."""
        return self.internal_port + _POLLS, self.internal_port + _TLS_POLLS

    def address(self, offset: int = 0) -> str:
        """Without an offset, where the supervisor answers."""
        host = f"[{self.host}]" if ":" in self.host else self.host
        return f"{host}:{self.internal_port + offset}"

    @property
    def log_address(self) -> str:
        return self.address(_LOG_CLIENT)

    @property
    def log_peer_address(self) -> str:
        return self.address(_LOG_PEER)

    @property
    def ledger_address(self) -> str:
        return self.address(_LEDGER)

    @property
    def exchange_address(self) -> str:
        return self.address(_EXCHANGE)

    @property
    def log_spare_address(self) -> str:
        """For an empty seat in the log. Nothing answers there."""
        return self.address(_LOG_SPARE)

    def worker_address(self, index: int) -> str:
        return self.address(_FIRST_WORKER + index)


class Trust(msgspec.Struct, frozen=True):
    """The machines' keys that open the internal ports, from one removal to the next."""

    name: str
    """It begins with a digest of the cluster's authority, and is void under any other."""
    certificates: list[bytes] = []


class Revocation(msgspec.Struct, frozen=True):
    """The ending of removed machines' access, while it is under way (`node.revocation`)."""

    nodes: list[str]
    trust: Trust
    """The next one. So far it lists only the key of the directory that gave the command."""
    is_shut_out: bool = False
    """Only the signing key is still to be rotated."""


class Roster(msgspec.Struct, frozen=True, omit_defaults=True):
    version: int
    nodes: list[NodeEntry]
    evicted: list[NodeEntry] = []
    """Nodes that were down for long, and may return. Each is among `nodes` until it has left."""
    trust: Trust | None = None
    """None until the first removal: the cluster's authority is trusted."""
    revocation: Revocation | None = None
    zones: dict[str, str] = {}
    """By node, evicted ones included. See `deployment.zones`."""

    def find(self, name: str) -> NodeEntry | None:
        return next((node for node in self.nodes if node.name == name), None)

    def find_evicted(self, name: str) -> NodeEntry | None:
        """Only one whose eviction has ended."""
        gone = (node for node in self.evicted if node.name == name and not self.find(name))
        return next(gone, None)

    def being_evicted(self) -> list[str]:
        return [node.name for node in self.evicted if self.find(node.name)]

    def startable(self) -> list[NodeEntry]:
        return [*self.nodes, *(node for node in self.evicted if not self.find(node.name))]

    def storage(self) -> list[NodeEntry]:
        return [node for node in self.nodes if node.is_storage]

    def staying(self) -> list[str]:
        """The addresses at which the vault keeps fragments."""
        return [node.address() for node in self.storage() if not node.is_leaving]

    def leaving(self) -> list[str]:
        return [node.address() for node in self.storage() if node.is_leaving]
