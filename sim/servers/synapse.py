"""An unmodified Synapse in one process on SQLite: the real peer of the tests."""

import base64
import json
import secrets
import sys
from collections.abc import Mapping
from pathlib import Path
from typing import Any

from sim.servers.authority import Authority
from sim.servers.homeserver import Homeserver, answers
from sim.servers.processes import allocated_bytes, wait_until

_UNLIMITED = {"per_second": 1_000_000, "burst_count": 1_000_000}
_NO_RATE_LIMITS = {
    "rc_message": _UNLIMITED,
    "rc_registration": _UNLIMITED,
    "rc_room_creation": _UNLIMITED,
    "rc_joins_per_room": _UNLIMITED,
    "rc_key_requests": _UNLIMITED,
    "rc_joins": dict.fromkeys(("local", "remote"), _UNLIMITED),
    "rc_login": dict.fromkeys(("address", "account", "failed_attempts"), _UNLIMITED),
    "rc_invites": dict.fromkeys(("per_room", "per_user", "per_issuer"), _UNLIMITED),
    "rc_federation": {"sleep_limit": 100_000, "reject_limit": 100_000, "concurrent": 1000},
}


class Synapse(Homeserver):
    """`config` replaces top-level keys of its homeserver.yaml. It logs to `log`."""

    def __init__(
        self,
        directory: Path,
        authority: Authority,
        *,
        config: Mapping[str, Any] | None = None,
        log_level: str = "INFO",
    ) -> None:
        super().__init__(directory, authority)
        self._overrides = dict(config or {})
        self._log_level = log_level
        self._data = self.directory / "data"
        self._data.mkdir(exist_ok=True)
        seed = base64.b64encode(secrets.token_bytes(32)).decode().rstrip("=")
        self._signing_key = f"ed25519 test {seed}"

    def disk_bytes(self) -> int:
        return allocated_bytes(self._data)

    def _launch(self, timeout_seconds: float) -> None:
        config = self._write_config("homeserver", self._config() | self._overrides)
        command = [*self._python(), "-m", "synapse.app.homeserver", "-c", str(config)]
        child = self.programs.start(command, self.log)
        wait_until(lambda: answers(self.port), child, self.log, timeout_seconds)

    def _python(self) -> list[str]:
        return [sys.executable]

    def _write_config(self, name: str, config: Mapping[str, Any]) -> Path:
        path = self.directory / f"{name}.yaml"
        path.write_text(json.dumps(config, indent=1))
        return path

    def _config(self) -> dict[str, Any]:
        return _NO_RATE_LIMITS | {
            "server_name": self.server_name,
            "listeners": [listener(self.port), listener(self.federation_port) | {"tls": True}],
            "database": {"name": "sqlite3", "args": {"database": str(self._data / "synapse.db")}},
            "media_store_path": str(self._data / "media"),
            "log_config": str(self._write_config("logging", self._logging())),
            "signing_key": self._signing_key,
            "macaroon_secret_key": self.shared_secret,
            "registration_shared_secret": self.shared_secret,
            "enable_registration": True,
            "enable_registration_without_verification": True,
            "bcrypt_rounds": 4,
            "tls_certificate_path": str(self.identity.certificate),
            "tls_private_key_path": str(self.identity.key),
            "federation_custom_ca_list": [str(self.authority.certificate)],
            # Names that are IP literals need the blacklist empty; a whitelist is not enough.
            "ip_range_blacklist": [],
            "trusted_key_servers": [],
            "report_stats": False,
            "allow_public_rooms_over_federation": True,
            "room_list_publication_rules": [{"action": "allow"}],
        }

    def _logging(self) -> dict[str, Any]:
        return {
            "version": 1,
            "formatters": {"line": {"format": "%(asctime)s %(name)s %(levelname)s %(message)s"}},
            "handlers": {"out": {"class": "logging.StreamHandler", "formatter": "line"}},
            "loggers": {"synapse.storage.SQL": {"level": "WARNING"}},
            "root": {"level": self._log_level, "handlers": ["out"]},
            "disable_existing_loggers": False,
        }


def listener(port: int, resources: tuple[str, ...] = ("client", "federation")) -> dict[str, Any]:
    return {
        "port": port,
        "bind_addresses": ["127.0.0.1"],
        "type": "http",
        "resources": [{"names": resources, "compress": False}],
    }
