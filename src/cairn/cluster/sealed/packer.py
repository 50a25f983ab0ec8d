"""The child processes that pack rows, so that a shard worker's event loop does not."""

from cairn.runtime.child_pool import ChildPool

PACKER = ChildPool("packer")
UNPACKER = ChildPool("unpacker", children=2, niceness=5)
"""For background reads, which should not queue behind a merge."""
