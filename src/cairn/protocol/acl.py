"""Server access control lists: which servers a room listens to."""

import ipaddress

from cairn.protocol.canonical import JsonObject
from cairn.protocol.globs import Glob, Text
from cairn.protocol.identifiers import split_server_name


class ServerAcl:
    """The compiled content of an `m.room.server_acl` event."""

    __slots__ = ("_allow", "_allow_ip_literals", "_deny")

    def __init__(self, content: JsonObject) -> None:
        self._allow = _Globs(content.get("allow"))
        self._deny = _Globs(content.get("deny"))
        self._allow_ip_literals = content.get("allow_ip_literals") is not False

    def allows(self, server_name: str) -> bool:
        try:
            host = split_server_name(server_name)[0].lower()
        except ValueError:
            return False
        if not self._allow_ip_literals and _is_ip_literal(host):
            return False
        return not self._deny.match(host) and self._allow.match(host)


class _Globs:
    """Ban lists run to thousands of entries, nearly all `name` or `*.name`: those are hashed."""

    __slots__ = ("_exact", "_patterns", "_suffixes")

    def __init__(self, globs: object) -> None:
        self._exact: set[str] = set()
        self._suffixes: set[str] = set()
        self._patterns: list[Glob] = []
        for glob in globs if isinstance(globs, list) else ():
            if isinstance(glob, str):
                self._add(glob.lower())

    def _add(self, glob: str) -> None:
        if "?" not in glob and "*" not in glob:
            self._exact.add(glob)
        elif glob.startswith("*.") and "?" not in glob and glob.count("*") == 1:
            self._suffixes.add(glob[2:])
        else:
            self._patterns.append(Glob(glob))

    def match(self, host: str) -> bool:
        if host in self._exact:
            return True
        rest = host if self._suffixes else ""
        while "." in rest:
            rest = rest.partition(".")[2]
            if rest in self._suffixes:
                return True
        text = Text(host)
        return any(pattern.matches(text) for pattern in self._patterns)


def _is_ip_literal(host: str) -> bool:
    try:
        ipaddress.IPv4Address(host)
    except ValueError:
        return host.startswith("[")
    return True
