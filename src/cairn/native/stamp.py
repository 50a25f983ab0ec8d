"""The build's note of what it compiled. The build runs this file before Cairn is installed."""

import hashlib
from pathlib import Path

SOURCES = Path(__file__).parent
STAMP = SOURCES / "built/stamp"


def digest() -> str:
    """Of the sources, and of the names of the compiled modules."""
    parts = [source.read_bytes() for source in sorted(SOURCES.glob("*.[ch]"))]
    parts += [module.name.encode() for module in sorted(SOURCES.glob("built/*.so"))]
    return hashlib.sha256(b"\0".join(parts)).hexdigest()


def is_built() -> bool:
    """Whether every module is there, and was compiled from today's sources."""
    return STAMP.exists() and STAMP.read_text().startswith(digest())
