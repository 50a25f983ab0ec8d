"""The engines that can keep a worker's live data."""

import logging
from pathlib import Path

from cairn.storage.engine import Engine
from cairn.storage.engines.directory import EngineDirectory
from cairn.storage.engines.rocksdb import RocksEngine
from cairn.storage.engines.sqlite import SqliteEngine
from cairn.storage.errors import EngineCorrupt

logger = logging.getLogger(__name__)

ENGINES: dict[str, type[RocksEngine | SqliteEngine]] = {
    "rocksdb": RocksEngine,
    "sqlite": SqliteEngine,
}


def open_engine(kind: str, directory: Path, disk_allowance_bytes: int) -> Engine:
    """Open an engine, which starts empty if what it finds is damaged or of another format.

    The allowance sizes buffers and files. It is not a limit on the rows.
    """
    if kind not in ENGINES:
        raise ValueError(f"Unknown engine {kind!r}: choose from {', '.join(ENGINES)}")
    engine = ENGINES[kind]
    home = EngineDirectory(directory, engine.FORMAT)
    try:
        return engine(home, disk_allowance_bytes)
    except EngineCorrupt as error:
        logger.warning("Emptying the engine in %s, to be restored: %s", directory, error)
        home.empty()
        return engine(home, disk_allowance_bytes)
