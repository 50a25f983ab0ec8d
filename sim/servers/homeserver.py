"""What every launched homeserver has in common."""

import abc
import http.client
import secrets
from pathlib import Path
from typing import Self

from sim.servers.authority import Authority
from sim.servers.ports import free_port
from sim.servers.processes import Programs


class Homeserver(abc.ABC):
    """A server named `127.0.0.1:<federation port>`, with open registration and no rate limits.

    `client_url` is plain HTTP. `federation_url` serves every API over TLS, with a certificate from
    `authority`. After `stop`, `start` brings it back with the same name, ports and data.
    """

    def __init__(self, directory: Path, authority: Authority) -> None:
        self.directory = directory.resolve()
        self.directory.mkdir(parents=True, exist_ok=True)
        self.authority = authority
        self.identity = authority.issue()
        self.port = free_port()
        self.federation_port = free_port()
        self.server_name = f"127.0.0.1:{self.federation_port}"
        self.shared_secret = secrets.token_hex(16)
        self.log = self.directory / "output.log"
        self.programs = Programs()

    @property
    def client_url(self) -> str:
        return f"http://127.0.0.1:{self.port}"

    @property
    def federation_url(self) -> str:
        return f"https://127.0.0.1:{self.federation_port}"

    def start(self, timeout_seconds: float = 120.0) -> Self:
        """Return once the server answers. If it fails to, nothing is left running."""
        try:
            self._launch(timeout_seconds)
        except BaseException:
            self.stop()
            raise
        return self

    def stop(self) -> None:
        self.programs.stop()

    def cpu_seconds(self) -> float:
        """CPU time of all the server's processes, its database included."""
        return self.programs.cpu_seconds()

    @abc.abstractmethod
    def disk_bytes(self) -> int:
        """Allocated blocks of all the server's data."""

    @abc.abstractmethod
    def _launch(self, timeout_seconds: float) -> None: ...

    def __enter__(self) -> Self:
        return self.start()

    def __exit__(self, *_: object) -> None:
        self.stop()


def answers(port: int, path: str = "/_matrix/client/versions") -> bool:
    """Whether plain HTTP on this loopback port gives a 200."""
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=2)
    try:
        connection.request("GET", path)
        return connection.getresponse().status == 200
    except (OSError, http.client.HTTPException):
        return False
    finally:
        connection.close()
