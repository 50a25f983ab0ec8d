"""A private PostgreSQL, with fsync on."""

import os
import shutil
import signal
import subprocess
from collections.abc import Mapping
from contextlib import closing
from pathlib import Path
from typing import Any

import psycopg

from sim.servers.ports import free_port
from sim.servers.processes import LaunchError, Programs, find_program, wait_until

_SETTINGS = {
    "listen_addresses": "127.0.0.1",
    "unix_socket_directories": "",
    "max_connections": "400",
    "shared_buffers": "2GB",
    "effective_cache_size": "8GB",
    "work_mem": "32MB",
    "random_page_cost": "1.1",
    "max_wal_size": "4GB",
    "jit": "off",
}


class Postgres:
    """PostgreSQL refuses to run as root. For root it runs as `nobody`, who must be able to
    reach `directory`. Its superuser is `synapse`."""

    def __init__(self, directory: Path, log: Path, settings: Mapping[str, str] = {}) -> None:
        self.directory = directory
        self.port = free_port()
        self.url = f"postgresql://synapse@127.0.0.1:{self.port}/postgres"
        self.programs = Programs()
        self._log = log
        self._settings = {**_SETTINGS, **settings}
        self._user = "nobody" if os.geteuid() == 0 else None

    def start(self, timeout_seconds: float) -> None:
        if not self.directory.exists():
            self._create()
        options = [f"--{name}={value}" for name, value in self._settings.items()]
        command = [*self._program("postgres"), "-D", str(self.directory), "-p", str(self.port)]
        child = self.programs.start([*command, *options], self._log, user=self._user)
        wait_until(self._answers, child, self._log, timeout_seconds)

    def stop(self) -> None:
        self.programs.stop(stop_signal=signal.SIGINT)

    def sql(self, statement: str, *values: object) -> list[tuple[Any, ...]]:
        with closing(psycopg.connect(self.url, autocommit=True)) as connection:
            cursor = connection.execute(statement, values or None)
            return cursor.fetchall() if cursor.description else []

    def packed_bytes(self) -> int:
        """The size of the tables and indexes, once rewritten without dead rows."""
        self.sql("VACUUM FULL")
        return int(self.sql("SELECT pg_database_size('postgres')")[0][0])

    def _answers(self) -> bool:
        try:
            return bool(self.sql("SELECT 1"))
        except psycopg.OperationalError:
            return False

    def _create(self) -> None:
        self.directory.mkdir()
        if self._user:
            shutil.chown(self.directory, self._user)
        options = [
            "--username=synapse",
            "--auth=trust",
            "--encoding=UTF8",
            "--locale=C",
            "--no-sync",
        ]
        command = [*self._program("initdb"), *options, str(self.directory)]
        subprocess.run(command, user=self._user, cwd="/", check=True, stdout=subprocess.DEVNULL)

    def _program(self, name: str) -> list[str]:
        program = _find_initdb().with_name(name)
        if not program.match("usr/lib/postgresql/*/bin/*"):
            return [str(program)]
        # Debian's may have been unpacked anywhere, together with its libraries.
        libraries = os.pathsep.join(map(str, program.parents[3].glob("*-linux-*")))
        return ["env", f"LD_LIBRARY_PATH={libraries}", str(program)]


def _find_initdb() -> Path:
    """Debian keeps it off the PATH."""
    try:
        return Path(find_program("initdb")).resolve()
    except LaunchError:
        if installed := sorted(Path("/usr/lib/postgresql").glob("*/bin/initdb")):
            return installed[-1]
        raise
