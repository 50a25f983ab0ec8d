"""The settings of sign-on, and the public address that its links and pages have."""

import re
from email.utils import parseaddr
from typing import ClassVar
from urllib.parse import SplitResult, urlsplit

from cairn.cluster.settings import Section, Settings
from cairn.net.networks import parse_networks
from cairn.protocol.identifiers import is_server_name

PAGES = "/_matrix/cairn"
"""Under `/_matrix/`, as proxies pass little else."""
TOKEN_PATH = PAGES + "/oauth/token"
PROVIDER_ID = "oidc"
"""What clients and admin tools call the configured provider."""


class ClientSettings(Section, frozen=True):
    table: ClassVar[str] = "client"

    base_url: str = ""
    """The address in links and in `/.well-known/matrix/client`. Empty serves no such file."""


class EmailSettings(Section, frozen=True):
    table: ClassVar[str] = "email"

    smtp: str = ""
    """The mail server. Empty sends no mail."""
    sender: str = ""
    user: str = ""
    secret: str = ""
    tls: bool = True
    """False passes over an offer of STARTTLS, as for a local server with no trusted certificate."""

    def __post_init__(self) -> None:
        if bool(self.smtp) != bool(self.sender):
            raise ValueError("set both email.smtp and email.sender, or neither")
        if bool(self.user) != bool(self.secret):
            raise ValueError("set both email.user and email.secret, or neither")
        if not self.smtp:
            return
        if "@" in self.smtp:
            raise ValueError("put the mail server's credentials in email.user and email.secret")
        server = self.server()
        is_bare = is_server_name(server.netloc) and not (server.path.strip("/") or server.query)
        if server.scheme not in ("smtp", "smtps") or not is_bare or server.port == 0:
            raise ValueError("write email.smtp as smtp://HOST:587 or smtps://HOST:465")
        if not self.tls and (self.user or server.scheme == "smtps"):
            raise ValueError("email.tls = false goes with neither smtps:// nor a password")
        if "@" not in parseaddr(self.sender)[1] or not self.sender.isprintable():
            raise ValueError("write email.sender as Example <matrix@example.org>")

    def server(self) -> SplitResult:
        scheme = "smtps" if self.smtp.endswith(":465") else "smtp"
        return urlsplit(self.smtp if "://" in self.smtp else f"{scheme}://{self.smtp}")


class OidcSettings(Section, frozen=True):
    table: ClassVar[str] = "oidc"

    issuer: str = ""
    """The identity provider. Empty turns single sign-on off."""
    client_id: str = ""
    client_secret: str = ""
    allow_networks: list[str] | str = ""
    name: str = "single sign-on"
    """What the button calls the provider."""
    create_accounts: bool = True
    """Whether everyone whom the provider signs in may have an account."""
    oauth_api: bool = True
    """Whether to serve the OAuth 2.0 API too, which clients then prefer."""

    def __post_init__(self) -> None:
        parse_networks(self.allow_networks)
        if bool(self.issuer) != bool(self.client_id):
            raise ValueError("set both oidc.issuer and oidc.client_id, or neither")
        is_url = re.fullmatch(r"(https?://[^\s?#]+)?", self.issuer)
        if not is_url or "/.well-known/" in self.issuer:
            raise ValueError("write oidc.issuer as https://id.example.org, with no /.well-known")

    def serves_oauth(self) -> bool:
        return bool(self.issuer) and self.oauth_api

    def bare_issuer(self) -> str:
        """Subjects are stored under it, so another provider's can never match."""
        return self.issuer.rstrip("/")


def public_url(settings: Settings, path: str) -> str:
    """Never from a request's `Host`, which its sender chooses."""
    return settings.of(ClientSettings).base_url.rstrip("/") + path
