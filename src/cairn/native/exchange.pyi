def start(node: int, tls_library: str, plugin: object, /) -> None:
    """Start the thread, once in a process. `plugin` is None, or a capsule: see `exchange.h`."""

def use_keys(authority_file: str, identity_file: str, /) -> None:
    """Trust and show these from now on. Every link ends."""

def adopt_line(file: int, /) -> None:
    """Take over a socket that leads to one of this node's processes."""

def adopt_link(file: int, node: int, host: str, is_dialer: bool, /) -> None:
    """Take over a TCP socket, whose far end must prove to be that node, on that host."""

def drop_link(node: int, /) -> None: ...
def linked_nodes() -> set[int]:
    """Those whose links are up, or in their handshakes."""

def read_counts() -> dict[str, int]:
    """`tick_ns` now, and totals: `ticks`, `packets`, `frames`, `deliveries`, `lost_links`."""
