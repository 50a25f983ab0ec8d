"""Making changes to the file system durable."""

import os
from pathlib import Path


def sync_directory(path: Path) -> None:
    """Make the creation or renaming of the directory's entries survive a loss of power."""
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
