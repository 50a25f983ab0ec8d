"""Reading `resolv.conf` as the C library does: a line that makes no sense is passed over."""

import logging
from contextlib import suppress
from functools import lru_cache
from io import StringIO
from pathlib import Path

import dns.asyncresolver
import dns.exception
import dns.resolver

logger = logging.getLogger(__name__)

_THIS_MACHINE = "nameserver 127.0.0.1\n"
"""The C library's choice when the file names no server."""


def name_servers(file: Path) -> dns.asyncresolver.Resolver:
    """By the file as it is now."""
    text = ""
    with suppress(FileNotFoundError):
        text = file.read_text(errors="replace")
    return _parse(file, text)


@lru_cache(maxsize=1)
def _parse(file: Path, text: str) -> dns.asyncresolver.Resolver:
    """Cached, so each version of the file is complained of once."""
    sound = []
    for number, line in enumerate(text.splitlines(), 1):
        try:
            _configured([_THIS_MACHINE, line])
            sound.append(line)
        except (dns.exception.DNSException, ValueError) as error:
            logger.warning("Line %d of %s is passed over: %s", number, file, error)
    try:
        return _configured(sound)
    except dns.resolver.NoResolverConfiguration:
        return _configured([_THIS_MACHINE, *sound])


def _configured(lines: list[str]) -> dns.asyncresolver.Resolver:
    servers = dns.asyncresolver.Resolver(configure=False)
    servers.read_resolv_conf(StringIO("\n".join(lines)))
    return servers
