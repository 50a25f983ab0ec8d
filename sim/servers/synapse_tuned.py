"""Synapse as a careful operator would run it, to be the baseline of the benchmarks."""

import itertools
import os
import random
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from sim.servers.authority import Authority
from sim.servers.homeserver import answers
from sim.servers.ports import free_port
from sim.servers.postgres import Postgres
from sim.servers.processes import find_program, wait_until
from sim.servers.synapse import Synapse, listener

_WORKERS = {"persister": 2, "inbound": 2, "sender": 2, "sync": 4, "client": 2, "ephemeral": 1}
_CLIENT = "^/_matrix/client/v3"
_ROUTES = {
    "^/_matrix/federation/v1/send/": "inbound",
    f"{_CLIENT}/sync$": "sync",
    f"{_CLIENT}/rooms/.*/(typing|receipt)/": "ephemeral",
    f"{_CLIENT}/(join/|rooms/.*/(send/|event/|messages$))": "client",
}


@dataclass(frozen=True, slots=True)
class _Worker:
    role: str
    name: str
    port: int = field(default_factory=free_port)


class TunedSynapse(Synapse):
    """On PostgreSQL, with large caches and no presence, behind nginx, which does the TLS.

    With `workers`, thirteen more processes share the work through Redis.
    """

    def __init__(self, directory: Path, authority: Authority, *, workers: bool) -> None:
        super().__init__(directory, authority, log_level="WARNING")
        self.postgres = Postgres(self._data / "postgres", self.log)
        self._main = _Worker("main", "main")
        self._redis_port = free_port()
        cores = list(os.sched_getaffinity(0))
        self._cores = itertools.cycle(random.sample(cores, len(cores)))
        self._workers = [
            _Worker(role, f"{role}{number}")
            for role, count in (_WORKERS if workers else {}).items()
            for number in range(count)
        ]

    def stop(self) -> None:
        super().stop()
        self.postgres.stop()

    def cpu_seconds(self) -> float:
        return super().cpu_seconds() + self.postgres.programs.cpu_seconds()

    def _launch(self, timeout_seconds: float) -> None:
        self.postgres.start(timeout_seconds)
        if self._workers:
            options = ["--bind", "127.0.0.1", "--port", str(self._redis_port), "--save", ""]
            self.programs.start([find_program("redis-server"), *options], self.log)
        nginx_config = self.directory / "nginx.conf"
        nginx_config.write_text(self._nginx_config())
        nginx = [find_program("nginx"), "-e", "stderr", "-c", str(nginx_config)]
        self.programs.start(nginx, self.log)
        super()._launch(timeout_seconds)
        self._start_workers(timeout_seconds)

    def _python(self) -> list[str]:
        """Each process keeps to one core, where its database threads hand the GIL over cheaply."""
        return ["taskset", "--cpu-list", str(next(self._cores)), *super()._python()]

    def _start_workers(self, timeout_seconds: float) -> None:
        app = "synapse.app.generic_worker"
        shared = str(self.directory / "homeserver.yaml")
        for worker in self._workers:
            config = {
                "worker_app": app,
                "worker_name": worker.name,
                "worker_listeners": [_listener(worker)],
                "worker_log_config": str(self.directory / "logging.yaml"),
            }
            own = self._write_config(worker.name, config)
            child = self.programs.start(
                [*self._python(), "-m", app, "-c", shared, "-c", own], self.log
            )
        if self._workers:
            ports = [worker.port for worker in self._workers]
            wait_until(
                lambda: all(answers(port, "/health") for port in ports),
                child,
                self.log,
                timeout_seconds,
            )

    def _config(self) -> dict[str, Any]:
        database = {"host": "127.0.0.1", "port": self.postgres.port, "user": "synapse"}
        database |= {"dbname": "postgres", "cp_min": 5, "cp_max": 10}
        config = super()._config() | {
            "listeners": [_listener(self._main)],
            "database": {"name": "psycopg2", "args": database},
            "caches": {"global_factor": 10},
            "event_cache_size": "100K",
            "presence": {"enabled": False},
        }
        return config | (self._sharing_config() if self._workers else {})

    def _sharing_config(self) -> dict[str, Any]:
        ephemeral = [worker.name for worker in self._with_role("ephemeral")]
        return {
            "redis": {"enabled": True, "host": "127.0.0.1", "port": self._redis_port},
            "instance_map": {
                worker.name: {"host": "127.0.0.1", "port": worker.port}
                for worker in (self._main, *self._workers)
            },
            "stream_writers": {
                "events": [worker.name for worker in self._with_role("persister")],
                "typing": ephemeral,
                "receipts": ephemeral,
            },
            "federation_sender_instances": [worker.name for worker in self._with_role("sender")],
        }

    def _with_role(self, role: str) -> list[_Worker]:
        return [worker for worker in self._workers if worker.role == role] or [self._main]

    def _nginx_config(self) -> str:
        """Each device and each origin stays with one worker, whose caches are warm for it."""
        upstreams = "".join(
            f"upstream {role} {{ hash $party; keepalive 256;"
            + "".join(f" server 127.0.0.1:{w.port} max_fails=0;" for w in self._with_role(role))
            + " }\n"
            for role in ("main", *_ROUTES.values())
        )
        locations = "".join(
            f'location ~ "{pattern}" {{ proxy_pass http://{role}; }}\n'
            for pattern, role in (_ROUTES | {"^/": "main"}).items()
        )
        scratch = "".join(
            f"{kind}_temp_path {self.directory}/nginx-{kind};"
            for kind in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi")
        )
        return f"""
            user {self.directory.owner()} {self.directory.group()};
            daemon off; pid {self.directory}/nginx.pid; worker_rlimit_nofile 16384;
            events {{ worker_connections 16384; }}
            http {{
                access_log off; keepalive_requests 1000000; keepalive_timeout 600; {scratch}
                client_max_body_size 50m; client_body_buffer_size 4m; proxy_max_temp_file_size 0;
                proxy_http_version 1.1; proxy_set_header Connection ""; proxy_read_timeout 600;
                map $http_authorization $party {{
                    "~origin=([^,]+)" $1; default $http_authorization;
                }}
                {upstreams}
                server {{
                    listen 127.0.0.1:{self.port}; listen 127.0.0.1:{self.federation_port} ssl;
                    ssl_certificate {self.identity.certificate};
                    ssl_certificate_key {self.identity.key};
                    {locations}
                }}
            }}
        """


def _listener(worker: _Worker) -> dict[str, Any]:
    return listener(worker.port, ("client", "federation", "replication"))
