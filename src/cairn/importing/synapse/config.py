"""What a move needs from Synapse's `homeserver.yaml`."""

import hmac
import os
import re
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from pprint import pformat
from typing import Any

import msgspec
import yaml
from msgspec import Struct

from cairn.accounts.bridges import Registration
from cairn.cluster.deployment.home import SetupError
from cairn.protocol.errors import MatrixError
from cairn.protocol.identifiers import is_server_name
from cairn.protocol.signing import SigningKey, decode_base64
from cairn.runtime.clock import now_ms
from cairn.services.accounts.bridge_files import read_registration
from cairn.services.bridges.shard.registering import check_together

_OVERRIDE = "If it is elsewhere on this machine, set {} in a second --from-synapse file."
_DURATION = re.compile(r"([0-9]+) *([smhdwy]?)")
_UNITS_MS = {"": 1, "s": 1000, "m": 60_000, "h": 3_600_000}
_UNITS_MS |= {unit: days * 86_400_000 for unit, days in (("d", 1), ("w", 7), ("y", 365))}


class _DatabaseSection(Struct):
    name: str = "sqlite3"
    args: dict[str, Any] = {}


class _Passwords(Struct):
    enabled: Any = True
    localdb_enabled: Any = True
    pepper: str | None = None

    @property
    def are_allowed(self) -> bool:
        """To Synapse any value but an empty one is a yes here, even "false" in quotes."""
        return bool(self.enabled and self.localdb_enabled) and self.enabled != "only_for_reauth"


class _OldKey(Struct):
    key: str
    expired_ts: int


class _Provider(Struct):
    config: dict[str, Any] | None = None


class _Notices(Struct):
    system_mxid_localpart: str


class _Namespace(Struct):
    regex: str
    exclusive: Any = False


class _Bridge(Struct):
    sender_localpart: str
    namespaces: dict[str, list[_Namespace] | None] = {}


class _File(Struct):
    server_name: str
    database: _DatabaseSection | None = None
    databases: dict[str, _DatabaseSection] = {}
    signing_key: str | None = None
    signing_key_path: str | None = None
    old_signing_keys: dict[str, _OldKey] | None = None
    password_config: _Passwords | None = None
    media_store_path: str = "media_store"
    media_storage_providers: list[_Provider] | None = None
    app_service_config_files: list[str] | None = None
    server_notices: _Notices | None = None
    modules: list[Any] | None = None
    password_providers: list[Any] | None = None


@dataclass(frozen=True, slots=True)
class SynapseConfig:
    server_name: str
    connection: dict[str, Any]
    """libpq's parameters, for Synapse's own role."""
    key: SigningKey
    old_keys: dict[str, tuple[bytes, int]]
    """By key ID: the public half, and the end of its validity."""
    pepper: str
    allows_passwords: bool
    media_folders: list[Path]
    reserved_users: list[str]
    reserved_patterns: list[str]
    """Regular expressions for the user IDs that only a bridge may register."""
    bridges: list[Registration]
    """Those whose files can be used. `losses` counts the others."""
    settings: dict[str, Any]
    """All of them, as written."""

    def setting(self, *path: str) -> Any:
        """None if it is not set."""
        value: Any = self.settings
        for name in path:
            value = value.get(name) if isinstance(value, dict) else None
        return value

    @property
    def digest(self) -> str:
        """Of all that may shape the copy. It is keyed, as settings hold secrets."""
        shape = self.settings, self.media_folders, self.reserved_users, self.reserved_patterns
        return hmac.new(self.key.to_text().encode(), pformat(shape).encode(), "sha256").hexdigest()

    @property
    def serves_all_media(self) -> bool:
        """Even without a token."""
        return not self.settings.get("enable_authenticated_media", True)

    @property
    def accounts_expire(self) -> bool:
        return bool(self.setting("account_validity", "enabled"))

    @property
    def has_retention(self) -> bool:
        return bool(self.setting("retention", "enabled"))

    @property
    def default_lifetime_ms(self) -> int | None:
        """Of messages in rooms that set none."""
        value = self.setting("retention", "default_policy", "max_lifetime")
        if value is None:
            return None
        if (match := _DURATION.fullmatch(str(value))) is None:
            raise SetupError(f"Synapse's default max_lifetime, {value!r}, is not a duration.")
        return int(match[1]) * _UNITS_MS[match[2]]

    @property
    def registration_checks(self) -> int:
        """How many tests a newcomer must pass besides any token. Cairn makes none of them."""
        approval = self.setting("experimental_features", "msc3866") or {}
        checks = (
            self.setting("registrations_require_3pid"),
            self.setting("enable_registration_captcha"),
            approval.get("enabled") and approval.get("require_approval_for_new_accounts"),
        )
        return sum(map(bool, checks))

    @property
    def allows_registration(self) -> bool:
        if (is_closed := self.setting("disable_registration")) is not None:
            return not _is_yes(is_closed)
        return _is_yes(self.setting("enable_registration"))


def _is_yes(value: object) -> bool:
    """Synapse takes some switches as text too."""
    return str(value).lower() in ("true", "t", "yes", "y", "on", "1")


def read_config(paths: list[Path]) -> SynapseConfig:
    """As in Synapse, a folder stands for its `*.yaml`, and a later file replaces whole sections.

    Relative paths start from the first file's folder.
    """
    files = [
        f for path in paths for f in (sorted(path.glob("*.yaml")) if path.is_dir() else [path])
    ]
    _refuse_forgotten_folder(files)
    settings = {name: value for file in files for name, value in _load(file).items()}
    try:
        # Synapse takes an empty value of any type for none, and a number in quotes.
        parsed = msgspec.convert({k: v for k, v in settings.items() if v}, _File, strict=False)
    except msgspec.ValidationError as error:
        raise SetupError(
            f"{paths[0]} is not Synapse's configuration ({error}). "
            "Give --from-synapse for each file or folder that Synapse is started with."
        ) from error
    if not is_server_name(parsed.server_name):
        raise SetupError(f"Synapse's server_name, {parsed.server_name!r}, is not a server name.")
    folder, passwords = files[0].resolve().parent, parsed.password_config or _Passwords()
    connection = _connection(parsed)
    key, *others = _signing_keys(parsed, folder)
    old_keys = {each.key_id: (each.public_key, now_ms()) for each in others}
    for key_id, old in (parsed.old_signing_keys or {}).items():
        old_keys[key_id] = decode_base64(old.key) or b"", old.expired_ts
    providers = (each.config or {} for each in parsed.media_storage_providers or ())
    stores = [parsed.media_store_path, *(each.get("directory") for each in providers)]
    localparts, patterns = _reserved_names(parsed, folder)
    return SynapseConfig(
        server_name=parsed.server_name,
        connection=connection,
        key=key,
        old_keys=old_keys,
        pepper=passwords.pepper or "",
        allows_passwords=passwords.are_allowed,
        media_folders=[folder / store for store in stores if isinstance(store, str)],
        reserved_users=[f"@{localpart}:{parsed.server_name}" for localpart in localparts],
        reserved_patterns=patterns,
        bridges=_usable_bridges(parsed, folder),
        settings=settings,
    )


def _usable_bridges(parsed: _File, folder: Path) -> list[Registration]:
    usable: list[Registration] = []
    for name in parsed.app_service_config_files or ():
        with suppress(SetupError, MatrixError):
            _, registration = read_registration(folder / name, parsed.server_name)
            check_together([*usable, registration], parsed.server_name)
            usable.append(registration)
    return usable


def _reserved_names(parsed: _File, folder: Path) -> tuple[list[str], list[str]]:
    localparts = [parsed.server_notices.system_mxid_localpart] if parsed.server_notices else []
    patterns = list[str]()
    for name in parsed.app_service_config_files or ():
        try:
            bridge = msgspec.convert(_load(folder / name), _Bridge)
            localparts.append(bridge.sender_localpart)
            users = bridge.namespaces.get("users") or ()
            patterns += (re.compile(each.regex).pattern for each in users if each.exclusive)
        except (SetupError, msgspec.ValidationError, re.error):
            patterns.append("@")  # Its file is on another machine, so any name may be its.
    return localparts, patterns


def missing_media_folder(config: SynapseConfig) -> str | None:
    if os.access(folder := config.media_folders[0], os.R_OK | os.X_OK):
        return None
    return f"Synapse's media folder {folder} cannot be read. {_OVERRIDE.format('media_store_path')}"


def _refuse_forgotten_folder(files: list[Path]) -> None:
    """Debian's Synapse reads `conf.d` too. If the pepper is there, no password would work."""
    if not files:
        return
    folder = files[0].parent / "conf.d"
    others = {each.resolve() for each in folder.glob("*.yaml")}
    if others and others.isdisjoint(each.resolve() for each in files):
        raise SetupError(
            f"{folder} has more of Synapse's settings. Add --from-synapse {folder}, "
            "or rename that folder if Synapse does not read it."
        )


def _load(file: Path) -> dict[str, Any]:
    try:
        with file.open("rb") as stream:
            settings = yaml.safe_load(stream)
    except OSError as error:
        raise SetupError(f"{file} cannot be read: {error.strerror}.") from error
    except (yaml.YAMLError, ValueError, RecursionError) as error:
        raise SetupError(f"{file} is not valid YAML: {error}") from error
    if not isinstance(settings, dict | None):
        raise SetupError(f"{file} is not Synapse's configuration: it holds no settings.")
    return settings or {}


def _connection(parsed: _File) -> dict[str, Any]:
    database = next(iter(parsed.databases.values()), parsed.database)
    if len(parsed.databases) > 1:
        raise SetupError("Synapse's data is split over several databases. Merge them first.")
    if database is None or database.name == "sqlite3":
        raise SetupError(
            "This Synapse uses SQLite. Move it to PostgreSQL first, with its own synapse_port_db."
        )
    if not database.name.startswith("psycopg"):
        raise SetupError(f"Synapse's database.name is {database.name!r}, not psycopg2.")
    return {
        "dbname" if name == "database" else name: value
        for name, value in database.args.items()
        if not name.startswith("cp_")
    }


def _signing_keys(parsed: _File, folder: Path) -> list[SigningKey]:
    path = folder / (parsed.signing_key_path or f"{parsed.server_name}.signing.key")
    try:
        text = parsed.signing_key or path.read_text("utf-8-sig")
        lines = [line for line in text.split("\n") if line.strip()] or [""]
        return [SigningKey.from_text(parsed.server_name, line) for line in lines]
    except OSError as error:
        raise SetupError(
            f"Synapse's signing key {path} cannot be read: {error.strerror}. "
            + _OVERRIDE.format("signing_key_path")
        ) from error
    except ValueError as error:
        raise SetupError(f"Synapse's signing key is damaged. {error}.") from error
