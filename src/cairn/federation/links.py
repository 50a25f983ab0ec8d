"""Addresses that others give us. Their host may have signed them, so they are sent as written."""

from urllib.parse import quote

from yarl import URL

_LEFT_ALONE = "%/:?@!$&'()*+,;=[]|^"


def as_written(address: str | URL) -> URL:
    """With its host in the usual form. Only what may not stand in a request is escaped.

    Raises `ValueError` for what is no address.
    """
    given = URL(address, encoded=True) if isinstance(address, str) else address
    return URL.build(
        scheme=given.scheme,
        authority=URL(f"{given.scheme}://{given.raw_authority}").raw_authority
        if given.absolute
        else "",
        path=quote(given.raw_path, _LEFT_ALONE, errors="surrogateescape"),
        query_string=quote(given.raw_query_string, _LEFT_ALONE, errors="surrogateescape"),
        encoded=True,
    )
