"""A private PostgreSQL, with fsync on."""

import os
import shutil
import signal
import subprocess
from pathlib import Path

from sim.servers.ports import free_port
from sim.servers.processes import Programs, find_program, wait_until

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
    """PostgreSQL refuses to run as root. For root it runs as `postgres`, who must be able to
    reach `directory`."""

    def __init__(self, directory: Path, log: Path) -> None:
        self.directory = directory
        self.port = free_port()
        self.programs = Programs()
        self._log = log
        self._user = "postgres" if os.geteuid() == 0 else None

    def start(self, timeout_seconds: float) -> None:
        if not self.directory.exists():
            self._create()
        options = [f"--{name}={value}" for name, value in _SETTINGS.items()]
        command = [_program("postgres"), "-D", str(self.directory), "-p", str(self.port), *options]
        child = self.programs.start(command, self._log, user=self._user)
        probe = [
            _program("pg_isready"),
            "-qUsynapse",
            "-dpostgres",
            "-h127.0.0.1",
            "-p",
            str(self.port),
        ]
        wait_until(lambda: subprocess.call(probe) == 0, child, self._log, timeout_seconds)

    def stop(self) -> None:
        self.programs.stop(stop_signal=signal.SIGINT)

    def packed_bytes(self) -> int:
        """The size of the tables and indexes, once rewritten without dead rows."""
        command = [_program("psql"), "-qAt", "-Usynapse", "-h127.0.0.1", "-p", str(self.port)]
        command += ["-c", "VACUUM FULL", "-c", "SELECT pg_database_size('postgres')", "postgres"]
        return int(subprocess.check_output(command))

    def _create(self) -> None:
        self.directory.mkdir()
        if self._user:
            shutil.chown(self.directory, self._user)
        options = ["--username=synapse", "--auth=trust", "--encoding=UTF8", "--locale=C"]
        command = [_program("initdb"), *options, str(self.directory)]
        subprocess.run(command, user=self._user, cwd="/", check=True, stdout=subprocess.DEVNULL)


def _program(name: str) -> str:
    """Debian keeps these off the PATH."""
    installed = sorted(Path("/usr/lib/postgresql").glob(f"*/bin/{name}"))
    return str(installed[-1]) if installed else find_program(name)
