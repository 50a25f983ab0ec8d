"""A front's connections to other hosts."""

from cairn.cluster.front import Front
from cairn.federation.client import FederationClient
from cairn.federation.discovery import Discovery
from cairn.federation.guard import AddressGuard
from cairn.federation.settings import FederationSettings
from cairn.federation.signer import Signer
from cairn.federation.web import WebClient
from cairn.net.networks import parse_networks


def web(front: Front) -> WebClient:
    """Plain HTTP to other homeservers, on public addresses or `federation.allow_networks`."""
    return front.service(_make_web)


def remote(front: Front) -> FederationClient:
    """Signed requests to other homeservers."""
    return front.service(_make_remote)


def web_within(front: Front, networks: list[str] | str, setting: str) -> WebClient:
    """A new client for URLs that members or strangers choose, with private networks of its own."""
    guard = AddressGuard(parse_networks(networks), setting)
    return WebClient(front.settings.of(FederationSettings), web(front).resolver, guard)


def _make_web(front: Front) -> WebClient:
    return WebClient(front.settings.of(FederationSettings))


def _make_remote(front: Front) -> FederationClient:
    hosts = front.settings.of(FederationSettings).hosts
    discovery = Discovery(web(front), hosts, web(front).resolver.services)
    return FederationClient(lambda: front.service(Signer).key, web(front), discovery)
