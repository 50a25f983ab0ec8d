"""The block codec for event JSON."""

from cairn.cluster.sealed import ColumnCodec

EVENTS = ColumnCodec(block_rows=256, block_bytes=384 << 10)
