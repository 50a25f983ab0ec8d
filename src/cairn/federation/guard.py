"""Which addresses this server may dial.

Remote servers and users choose the names that we connect to, so the check is made where a socket
is created: after DNS, for every redirect, and for literal addresses alike.
"""

import errno
import ipaddress
import socket
from collections.abc import Sequence
from typing import Any

from cairn.net.networks import Network

Address = ipaddress.IPv4Address | ipaddress.IPv6Address

_NAT64 = ipaddress.IPv6Network("64:ff9b::/96")
_PROTOCOL_ASSIGNMENTS = ipaddress.IPv4Network("192.0.0.0/24")


class AddressGuard:
    def __init__(
        self, allowed: Sequence[Network], setting: str = "federation.allow_networks"
    ) -> None:
        self._setting = setting
        self._allowed = allowed

    def permits(self, text: str) -> bool:
        try:
            address = _destination(ipaddress.ip_address(text))
        except ValueError:
            return False
        return _is_public(address) or any(address in network for network in self._allowed)

    def open_socket(self, address_info: tuple[Any, ...]) -> socket.socket:
        """A socket for one result of `getaddrinfo`, if its address is permitted."""
        family, kind, protocol, _, (host, *_) = address_info
        if not self.permits(host):
            reason = f"The address is private, and not in {self._setting}"
            raise OSError(errno.EACCES, reason)
        return socket.socket(family, kind, protocol)


def _destination(address: Address) -> Address:
    """The IPv4 address that an IPv6 one stands for, if it does."""
    if isinstance(address, ipaddress.IPv4Address):
        return address
    if address in _NAT64:
        return ipaddress.IPv4Address(address.packed[-4:])
    return address.ipv4_mapped or address.sixtofour or address


def _is_public(address: Address) -> bool:
    if isinstance(address, ipaddress.IPv6Address) and address.is_site_local:
        return False
    is_special = address.is_multicast or address.is_reserved or address in _PROTOCOL_ASSIGNMENTS
    return address.is_global and not is_special
