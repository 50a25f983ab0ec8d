"""A front's connections to other hosts."""

from cairn.cluster.front import Front
from cairn.federation.client import FederationClient
from cairn.federation.discovery import Discovery
from cairn.federation.settings import FederationSettings
from cairn.federation.signer import Signer
from cairn.federation.web import WebClient


def web(front: Front) -> WebClient:
    """Plain HTTP to hosts that others choose. Private addresses are refused."""
    return front.service(_make_web)


def remote(front: Front) -> FederationClient:
    """Signed requests to other homeservers."""
    return front.service(_make_remote)


def _make_web(front: Front) -> WebClient:
    return WebClient(front.settings.of(FederationSettings))


def _make_remote(front: Front) -> FederationClient:
    hosts = front.settings.of(FederationSettings).hosts
    discovery = Discovery(web(front), hosts, web(front).resolver.services)
    return FederationClient(lambda: front.service(Signer).key, web(front), discovery)
