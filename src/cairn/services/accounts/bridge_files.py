"""Reading a bridge's registration file, in the form that Synapse takes."""

import re
from pathlib import Path
from typing import Annotated, Any

import msgspec
import yaml
from msgspec import Meta, Struct, field
from yarl import URL

from cairn.accounts.bridges import PUPPET_NAME, Namespace, Registration
from cairn.cluster.deployment.home import SetupError
from cairn.net.networks import parse_networks
from cairn.protocol.errors import MatrixError, invalid_param
from cairn.protocol.identifiers import is_user_id
from cairn.services.accounts.tokens import hash_token, user_named_in

MAX_REGISTRATION_BYTES = 12 << 10
"""A copy for each of 250 shards must fit in one step."""

_Name = Annotated[str, Meta(min_length=1, max_length=255)]
_TOKEN = re.compile(r"[!-~]([ -~]*[!-~])?")


class _Namespaces(Struct):
    users: tuple[Namespace, ...] | None = None
    aliases: tuple[Namespace, ...] | None = None
    rooms: tuple[Namespace, ...] | None = None


class _File(Struct):
    id: _Name
    url: str | None
    as_token: str
    hs_token: str
    sender_localpart: _Name
    namespaces: _Namespaces
    protocols: tuple[str, ...] | None = None
    rate_limited: bool | None = None
    ip_range_whitelist: tuple[str, ...] | None = None
    receive_ephemeral: bool | None = None
    push_ephemeral: bool | None = field(default=None, name="de.sorunome.msc2409.push_ephemeral")
    wants_keys: bool = field(default=False, name="org.matrix.msc3202")


def read_registration(file: Path, server_name: str) -> tuple[dict[str, Any], Registration]:
    """The fields that Cairn uses, as JSON for the admin API, and what they mean."""
    try:
        with file.open("rb") as stream:
            written = yaml.safe_load(stream)
        return msgspec.to_builtins(_parsed(written)), registration_from(written, server_name)
    except OSError as error:
        raise SetupError(f"{file} cannot be read: {error.strerror}.") from error
    except yaml.MarkedYAMLError as error:  # Its own text would quote the line, and so a token.
        place = f" on line {error.problem_mark.line + 1}" if error.problem_mark else ""
        raise SetupError(f"{file} is not valid YAML{place}: {error.problem}.") from error
    except (yaml.YAMLError, ValueError, RecursionError) as error:
        raise SetupError(f"{file} is not valid YAML: {error}") from error
    except MatrixError as error:
        raise SetupError(f"{file}: {error.message}.") from error


def registration_from(written: object, server_name: str) -> Registration:
    file = _parsed(written)
    spaces, bot = file.namespaces, f"@{file.sender_localpart}:{server_name}"
    if file.sender_localpart[0] == "@" or not (
        PUPPET_NAME.fullmatch(file.sender_localpart) and is_user_id(bot)
    ):
        raise invalid_param(
            f"sender_localpart must be a username, unlike {file.sender_localpart!r}"
        )
    for name, token in ("as_token", file.as_token), ("hs_token", file.hs_token):
        if not _TOKEN.fullmatch(token):
            raise invalid_param(f"{name} must be printable ASCII, with no space at either end")
    if user_named_in(file.as_token, server_name):
        raise invalid_param("as_token looks like a member's access token. Generate a new one")
    for each in (*(spaces.users or ()), *(spaces.aliases or ()), *(spaces.rooms or ())):
        try:
            re.compile(each.regex)
        except (re.error, OverflowError, RecursionError) as error:
            raise invalid_param(f"{each.regex!r} is not a regular expression: {error}") from error
    try:
        networks = parse_networks(list(file.ip_range_whitelist or ()))
    except ValueError as error:
        raise invalid_param(f"ip_range_whitelist: {error}") from error
    fields = {
        "ephemeral": file.receive_ephemeral,
        "de.sorunome.msc2409.ephemeral": file.push_ephemeral,
    }
    registration = Registration(
        id=file.id,
        url=_checked_url(file.url) if file.url else "",
        as_token_hash=hash_token(file.as_token),
        hs_token=file.hs_token,
        bot=bot,
        users=spaces.users or (),
        aliases=spaces.aliases or (),
        rooms=spaces.rooms or (),
        protocols=file.protocols or (),
        networks=tuple(map(str, networks)),
        is_rate_limited=file.rate_limited is not False,
        ephemeral_fields=tuple(name for name, is_wanted in fields.items() if is_wanted),
        wants_keys=file.wants_keys,
    )
    if len(msgspec.msgpack.encode(registration)) > MAX_REGISTRATION_BYTES:
        raise invalid_param(f"A registration may have at most {MAX_REGISTRATION_BYTES >> 10} kB")
    return registration


def _parsed(written: object) -> _File:
    try:
        return msgspec.convert(written, _File)
    except msgspec.ValidationError as error:
        raise invalid_param(f"This is not a bridge's registration: {error}") from error


def _checked_url(text: str) -> str:
    try:
        url = URL(text)
        is_plain = url.host and not (url.user or url.query_string or url.fragment or " " in text)
    except ValueError:
        is_plain = False
    if not is_plain or url.scheme not in ("http", "https"):
        raise invalid_param(
            "url must be null, or an address such as http://10.0.0.5:9898, with no user or query"
        )
    return str(url).rstrip("/")
