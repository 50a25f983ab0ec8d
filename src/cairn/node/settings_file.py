"""Reading the settings file, applying `--set`, and explaining what is wrong with either."""

import difflib
import json
import multiprocessing
import re
import ssl
import tomllib
import unicodedata
from collections.abc import Iterable
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import Any

import msgspec
from msgspec import inspect

from cairn.cluster.deployment.home import SetupError
from cairn.cluster.settings import Section, Settings
from cairn.node.sections import MODULES, known_sections, section_of
from cairn.node.settings import TlsSettings
from cairn.node.settings_checks import find_mistake

Tables = dict[str, dict[str, Any]]

_LOCATION = re.compile(r"(.*) - at `\$\.(\w+).*`", re.DOTALL)


def load_settings(file: Path, overrides: Iterable[str]) -> Tables:
    """The file's tables with each `KEY=VALUE` applied, all checked."""
    return apply_overrides(_read(file), overrides)


def load_settings_apart(file: Path, overrides: Iterable[str]) -> Tables:
    """For a process that lives long. Checking may import most of Cairn, which takes 30 MB."""
    with ProcessPoolExecutor(1, multiprocessing.get_context("fork")) as other:
        return other.submit(load_settings, file, list(overrides)).result()


def apply_overrides(tables: Tables, overrides: Iterable[str]) -> Tables:
    for override in overrides:
        _override(tables, override)
    for table, values in tables.items():
        for key in values:
            _field_type(table, key)
    for table in filter(tables.get, MODULES):
        _check(Settings(tables), section_of(table))
    _check_tls(Settings(tables).of(TlsSettings))
    _check_links(tables)
    return tables


def _read(file: Path) -> Tables:
    try:
        text = file.read_text(encoding="utf-8-sig")
        tables = tomllib.loads(text)
    except FileNotFoundError:
        return {}
    except OSError as error:
        raise SetupError(f"{file} cannot be read: {error.strerror}.") from error
    except UnicodeDecodeError as error:
        raise SetupError(f"{file} is not UTF-8 ({error}). Save it as that.") from error
    except tomllib.TOMLDecodeError as error:
        raise SetupError(f"{file} is not valid TOML: {error}.{_culprit(text, error)}") from error
    for name, values in tables.items():
        if not isinstance(values, dict):
            raise SetupError(f"{file}: put `{name}` under the [table] that it belongs to.")
    return tables


def _culprit(text: str, error: tomllib.TOMLDecodeError) -> str:
    """Pasted spaces and quotes look right. The line is not shown, as it may hold a secret."""
    if place := re.search(r"line (\d+), column (\d+)", str(error)):
        found = text.split("\n")[int(place[1]) - 1][int(place[2]) - 1 :][:1]
        if found and not found.isalnum():
            return f" The character there is {unicodedata.name(found, repr(found))}."
    return ""


def _override(tables: Tables, override: str) -> None:
    name, equals, text = override.partition("=")
    if not equals:
        raise SetupError(f"--set takes TABLE.KEY=VALUE, such as registration.open=true: {name}")
    table, _, rest = name.partition(".")
    key, _, entry = rest.partition(".")
    kind = _field_type(table, key)
    values = tables.setdefault(table, {})
    if not entry:
        values[key] = _parse_value(name, kind, text)
    elif isinstance(kind, inspect.DictType):
        values[key] = {**values.get(key, {}), entry.strip('"'): text}
    else:
        raise SetupError(f"{table}.{key} takes one value: write {table}.{key}=VALUE.")


def _parse_value(name: str, kind: inspect.Type, text: str) -> Any:
    """Text needs no quotes. Lists and maps are TOML, JSON, or items with commas between."""
    is_map = isinstance(kind, inspect.DictType)
    if not is_map and not isinstance(kind, inspect.CollectionType):
        is_text = isinstance(kind, inspect.StrType | inspect.CustomType)
        return text if is_text or (value := _literal(text)) is None else value
    if text.startswith(("[", "{")):
        if (value := _literal(text)) is None:
            raise SetupError(f"The value of {name} is neither TOML nor JSON: {text}")
        return value
    items = [item.strip() for item in text.split(",") if item.strip()]
    if is_map and not all("=" in item for item in items):
        raise SetupError(f"Write {name}=NAME=VALUE,NAME=VALUE")
    return dict(item.split("=", 1) for item in items) if is_map else items


def _literal(text: str) -> Any:
    try:
        return tomllib.loads(f"value = {text}")["value"]
    except tomllib.TOMLDecodeError:
        try:
            return json.loads(text)
        except ValueError:
            return None


def _field_type(table: str, key: str) -> inspect.Type:
    if table in MODULES:
        for field in msgspec.structs.fields(section_of(table)):
            if field.encode_name == key:
                return _essence(inspect.type_info(field.type))
    sections = known_sections()
    names = [f"{name}.{key}" for name, each in sections.items() for key in each.__struct_fields__]
    nearest = difflib.get_close_matches(f"{table}.{key}", names, n=1)
    advice = f"Did you mean {nearest[0]}?" if nearest else "See docs/settings.md for the list."
    raise SetupError(f"There is no setting {table}.{key}. {advice}")


def _essence(kind: inspect.Type) -> inspect.Type:
    """The type without its annotations, and without the choice of None."""
    if isinstance(kind, inspect.UnionType):
        kind = next(each for each in kind.types if not isinstance(each, inspect.NoneType))
    return kind.type if isinstance(kind, inspect.Metadata) else kind


def _check(settings: Settings, section: type[Section]) -> None:
    try:
        values = msgspec.structs.asdict(settings.of(section))
    except msgspec.ValidationError as error:
        if not (match := _LOCATION.fullmatch(str(error))):
            raise SetupError(f"The settings under [{section.table}] are wrong: {error}.") from error
        reason, key = match.groups()
        kind = _field_type(section.table, key)
        if isinstance(kind, inspect.LiteralType):
            reason = f"Choose from {', '.join(map(str, kind.values))}"
        elif isinstance(kind, inspect.BoolType):
            reason = "Write true or false"
        raise SetupError(f"The setting {section.table}.{key} is wrong. {reason}.") from error
    for key in settings.tables.get(section.table, {}):
        if fix := find_mistake(f"{section.table}.{key}", values[key]):
            raise SetupError(f"The setting {section.table}.{key} is wrong. {fix}.")


def _check_links(tables: Tables) -> None:
    for table, key in (("email", "smtp"), ("oidc", "issuer")):
        if tables.get(table, {}).get(key) and not tables.get("client", {}).get("base_url"):
            raise SetupError(f"The setting {table}.{key} needs client.base_url, for its links.")


def _check_tls(tls: TlsSettings) -> None:
    try:
        if tls.certificate:
            context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
            context.load_cert_chain(tls.certificate, tls.key, password="")
    except OSError as error:
        raise SetupError(
            f"tls.certificate and tls.key must name a PEM certificate and its key, with no "
            f"password. Loading {tls.certificate} and {tls.key} gave: {error}"
        ) from error
