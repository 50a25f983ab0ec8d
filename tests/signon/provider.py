"""`oidc-provider`, and a person who signs in through it."""

import subprocess
from pathlib import Path
from urllib.parse import parse_qsl, quote, urlsplit

from sim.servers.ports import free_port
from tests.accounts.members import V3, Device, signed_in
from tests.signon.visitor import BASE_URL, Visitor

SCRIPT = Path(__file__).parents[1] / "real_clients/js/provider.mjs"
APP = "https://app.example.org/"
START = f"{BASE_URL}{V3}/login/sso/redirect?redirectUrl="


class Provider:
    def __init__(self, base_url=BASE_URL):
        self.port, self.base_url = free_port(), base_url
        self.settings = {
            "client.base_url": base_url,
            "oidc.issuer": f"http://127.0.0.1:{self.port}",
            "oidc.client_id": "cairn",
            "oidc.client_secret": "a s3cret/+",
            "oidc.allow_networks": "127.0.0.0/8",
        }

    def __enter__(self):
        command = ["node", SCRIPT, str(self.port), f"{self.base_url}/_matrix/cairn/oidc/callback"]
        self._process = subprocess.Popen(command, stdout=subprocess.PIPE, text=True)
        assert "ready\n" in self._process.stdout, "Run scripts/install-clients"
        return self

    def __exit__(self, *_):
        self._process.kill()
        self._process.communicate()


def pass_provider(visitor, name):
    """From the provider's first page to Cairn's next."""
    page = visitor.press(login=name, password="any")
    return visitor.press() if "/interaction/" in page.url else page


def at_consent(name, *nodes):
    (visitor := Visitor(*nodes)).open(START + quote(APP + "?loginToken=planted"))
    pass_provider(visitor, name)
    return visitor


def returned(page):
    """What a redirect gives to the app."""
    assert page.is_redirect and page.headers["location"].startswith(APP), page.text
    parts = urlsplit(page.headers["location"])
    return dict(reversed(parse_qsl(parts.fragment or parts.query)))


def token_login(page):
    return "POST", "/login", {"type": "m.login.token", "token": returned(page)["loginToken"]}


def sign_on(url, name):
    return signed_in(url, Device(url).ok(*token_login(at_consent(name, url).press())))
