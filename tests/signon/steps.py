"""For each route of sign-on, a request that is ready to succeed."""

import contextlib
from dataclasses import dataclass
from urllib.parse import parse_qsl, urlsplit

from tests.accounts.members import PASSWORD, V3, Device, fresh_name, register
from tests.signon.mailbox import Mailbox
from tests.signon.provider import APP, START, Provider, at_consent, sign_on
from tests.signon.test_email import ADD, RESET, begin_reset, confirm, member_with_address, wish
from tests.signon.test_oauth import METADATA, OAUTH, VERIFIER, App
from tests.signon.visitor import BASE_URL, Visitor

PAGES = "/_matrix/cairn"
STEPS = []


@dataclass(frozen=True)
class Step:
    method: str
    path: str
    prepare: object
    status: int
    proof: str
    """The field that stands for credentials, if the route needs one."""

    def __str__(self):
        return f"{self.method} {self.path}"


def step(method, path, status=200, proof=""):
    def add(prepare):
        STEPS.append(Step(method, path, prepare, status, proof))
        return prepare

    return add


@contextlib.contextmanager
def counterparts():
    """Runs a provider and a mail server. Gives the settings for both, and the mailbox."""
    with Provider() as provider, Mailbox() as mailbox:
        yield provider.settings | mailbox.settings, mailbox


def query_of(url):
    return dict(parse_qsl(urlsplit(url).query))


class Attempt:
    """Someone who has done all that comes before a step. Each preparation gives its fields."""

    def __init__(self, step, server, mailbox):
        self.step, self.server, self.mailbox, self.url = step, server, mailbox, server.client_url
        self.visitor, self.device = Visitor(self.url), Device(self.url)
        self.fields = step.prepare(self)

    def send(self, **changes):
        method, path = self.step.method, self.step.path
        is_json = path.startswith(V3) or path == OAUTH + "/register"
        fields = self.fields | changes
        options = {"params" if method == "GET" else "body" if is_json else "data": fields}
        cookies = self.visitor.session.cookies.get_dict()
        return self.device.request(method, path, cookies=cookies, allow_redirects=False, **options)

    @step("GET", METADATA)
    @step("GET", PAGES + "/account")
    @step("GET", PAGES + "/sign-in/forgotten")
    def nothing(self):
        return {}

    @step("POST", V3 + ADD)
    def new_address(self):
        return wish(f"{fresh_name()}@example.org")

    @step("POST", V3 + RESET)
    @step("POST", V3 + "/account/3pid/delete")
    @step("POST", PAGES + "/sign-in/forgotten")
    def own_address(self):
        self.device, address = member_with_address(self.server)
        return wish(address) | {"medium": "email", "address": address}

    @step("POST", V3 + "/account/3pid/add", proof="sid")
    def confirmed_address(self):
        self.device, asked = register(self.server), self.new_address()
        session = self.device.ok("POST", ADD, asked)
        confirm(*self.mailbox.links_to(asked["email"]), self.url)
        return asked | session | {"auth": self.device.credentials()}

    @step("GET", PAGES + "/email/confirm", proof="token")
    @step("POST", PAGES + "/email/confirm", proof="token")
    def mailed_link(self):
        begin_reset(self.url, address := member_with_address(self.server)[1])
        return query_of(*self.mailbox.links_to(address))

    @step("GET", V3 + "/login/sso/redirect", 302)
    @step("GET", V3 + "/login/sso/redirect/oidc", 302)
    def return_address(self):
        return {"redirectUrl": APP}

    @step("GET", V3 + "/auth/m.login.sso/fallback/web", 302, "session")
    def challenge(self):
        asked = sign_on(self.url, fresh_name()).request("POST", "/account/deactivate", {})
        return {"session": asked.json()["session"]}

    @step("GET", PAGES + "/oidc/callback", proof="state")
    def provider_code(self):
        """A provider that knows the browser sends it straight back."""
        self.visitor, url = at_consent(fresh_name(), self.url), START + APP
        for _ in range(2):
            here = url.replace(BASE_URL + "/", self.url + "/", 1)
            url = self.visitor.session.get(here, allow_redirects=False).headers["location"]
        return query_of(url)

    @step("POST", PAGES + "/oidc/register", 302, "proof")
    def newcomer(self):
        self.visitor = at_consent(fresh_name(), self.url)
        return self.visitor.form()[1]

    @step("POST", PAGES + "/oidc/consent", 302, "proof")
    def returning_member(self):
        sign_on(self.url, name := fresh_name())
        self.visitor = at_consent(name, self.url)
        return self.visitor.form()[1]

    @step("POST", OAUTH + "/register", 201)
    def client(self):
        return {"client_uri": APP, "redirect_uris": [APP]}

    @step("GET", OAUTH + "/authorize")
    def authorization(self):
        return query_of(App(self.url).link())

    @step("POST", OAUTH + "/token", proof="code")
    def code(self):
        code = (app := App(self.url)).code_for(register(self.server))
        return app.own | {
            "grant_type": "authorization_code",
            "code": code,
            "code_verifier": VERIFIER,
        }

    @step("POST", OAUTH + "/revoke")
    def token(self):
        return {"token": register(self.server).token}

    @step("POST", PAGES + "/sign-in/provider", 302, "goal")
    @step("POST", PAGES + "/sign-in/password", proof="password")
    def sign_in_form(self):
        self.visitor.open(BASE_URL + PAGES + "/account")
        typed = {"username": register(self.server).user_id, "password": PASSWORD}
        return self.visitor.form()[1] | typed

    @step("POST", PAGES + "/account", proof="token")
    def account_form(self):
        self.visitor.press("Sign in", **self.sign_in_form())
        return self.visitor.form("Sign out")[1]
