"""Following a link that a member or another server gives, whose content a member then gets."""

from cairn.accounts.media.settings import MediaSettings
from cairn.cluster.front import Front
from cairn.federation.outside import web_within
from cairn.federation.web import WebClient


def web_for_links(front: Front) -> WebClient:
    return front.service(_make_web)


def _make_web(front: Front) -> WebClient:
    networks = front.settings.of(MediaSettings).allow_networks
    return web_within(front, networks, "media.allow_networks")
