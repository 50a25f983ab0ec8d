"""Lists of IP networks, as settings give them."""

import ipaddress

Network = ipaddress.IPv4Network | ipaddress.IPv6Network


def parse_networks(given: list[str] | str) -> list[Network]:
    """From a list, or from text with commas. Raises `ValueError`."""
    texts = given.split(",") if isinstance(given, str) else given
    return [ipaddress.ip_network(text.strip()) for text in texts if text.strip()]
