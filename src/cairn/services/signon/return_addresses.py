"""Adding a login token or a code to the address at which a client waits for it."""

from collections.abc import Mapping
from urllib.parse import unquote_plus, urlencode


def with_fields(url: str, fields: Mapping[str, str], in_fragment: bool = False) -> str:
    """Replaces fields of the same names, which the client might take for ours.

    The rest keeps its spelling, as apps compare it. A URL library would make `app:/` of `app:///`.
    """
    address, mark, fragment = url.partition("#")
    if in_fragment:
        return f"{address}#{urlencode(fields)}"
    path, _, query = address.partition("?")
    given = query.split("&") if query else []
    kept = [each for each in given if unquote_plus(each.partition("=")[0]) not in fields]
    return f"{path}?{'&'.join([*kept, urlencode(fields)])}{mark}{fragment}"
