import base64
import hashlib
from urllib.parse import urlencode

import pytest
import requests
from selenium.webdriver.common.by import By
from selenium.webdriver.support.ui import WebDriverWait

from sim.servers.cairn import Cairn
from tests.accounts.members import PASSWORD, Device, Key, eventually, fresh_name, operator, register
from tests.accounts.test_accounts_on_a_cluster import urls
from tests.move.moving_rig import tracebacks
from tests.operations.browsing import chromium
from tests.rigs.cairn import running_cairn
from tests.signon.mailbox import Mailbox
from tests.signon.provider import APP, Provider, pass_provider, returned
from tests.signon.test_email import RESET, member_with_address, wish
from tests.signon.visitor import BASE_URL, Visitor

METADATA, OAUTH = "/_matrix/client/v1/auth_metadata", "/_matrix/cairn/oauth"
WHOAMI, VERIFIER = "/account/whoami", "v" * 43
INVALID = (400, "invalid_grant")


class App:
    def __init__(self, url, device_id="DEVICE", redirect_uri=APP, **metadata):
        self.url, self.device_id = url, device_id
        body = {"client_uri": APP, "redirect_uris": [redirect_uri], **metadata}
        client_id = Device(url).ok("POST", OAUTH + "/register", body)["client_id"]
        self.own = {"client_id": client_id, "redirect_uri": redirect_uri}

    def link(self, **changes):
        digest = hashlib.sha256(VERIFIER.encode()).digest()
        fields = self.own | {
            "response_type": "code",
            "scope": f"urn:matrix:client:api:* urn:matrix:client:device:{self.device_id}",
            "state": "a & b",
            "code_challenge": base64.urlsafe_b64encode(digest).rstrip(b"="),
            "code_challenge_method": "S256",
        }
        endpoint = Device(self.url).ok("GET", METADATA)["authorization_endpoint"]
        return f"{endpoint}?{urlencode(fields | changes)}"

    def post(self, path="token", grant_type="authorization_code", **fields):
        form = self.own | {"grant_type": grant_type, "code_verifier": VERIFIER} | fields
        reply = requests.post(f"{self.url}{OAUTH}/{path}", form)
        return reply.json() if reply.ok else (reply.status_code, reply.json()["error"])

    def refresh(self, tokens):
        return self.post(grant_type="refresh_token", refresh_token=tokens["refresh_token"])

    def code_for(self, member):
        (visitor := Visitor(self.url)).open(self.link())
        return returned(visitor.press("Sign in", username=member.user_id, password=PASSWORD))[
            "code"
        ]


@pytest.fixture(scope="module")
def provider():
    with Provider() as running:
        yield running


@pytest.fixture(scope="module")
def server(tmp_path_factory, authority, provider):
    directory = tmp_path_factory.mktemp("cairn")
    with running_cairn(directory, authority, shards=4, settings=provider.settings) as running:
        yield running
        assert not tracebacks(running)


def test_what_is_not_configured_is_off(cairn):
    anyone = Device(cairn.client_url)
    assert anyone.ok("GET", "/login") == {"flows": [{"type": "m.login.password"}]}
    for path in (METADATA, "/login/sso/redirect", "/_matrix/cairn/account", OAUTH + "/authorize"):
        assert anyone.refusal("GET", path) == (404, "M_UNRECOGNIZED")
    assert anyone.refusal("POST", RESET, wish("a@b.test"))[1] == "M_THREEPID_MEDIUM_NOT_SUPPORTED"


def test_a_client_signs_in_refreshes_and_signs_out(server):
    ada, app = register(server), App(url := server.client_url)
    other, visitor = App(url, client_name="Other"), Visitor(url)
    visitor.open(app.link(response_mode="fragment"))
    assert visitor.press("Sign in", username=ada.user_id, password="wrong").status_code == 403
    page = visitor.press("Sign in", username=ada.user_id, password=PASSWORD)
    assert page.headers["location"].startswith(APP + "#") and returned(page)["state"] == "a & b"
    code = returned(page)["code"]
    assert app.post(code=code, code_verifier="w" * 43) == INVALID
    assert app.post(code=code, redirect_uri=APP + "x") == other.post(code=code) == INVALID
    assert ada.refusal("POST", "/login", {"type": "m.login.token", "token": code})[0] == 403
    first = app.post(code=code)
    assert app.post(code=code) == app.post(code="made up") == other.refresh(first) == INVALID
    last = app.refresh(app.refresh(first))
    device = Device(url, last["access_token"])
    assert device.ok("GET", WHOAMI)["device_id"] == "DEVICE"
    assert app.refresh(first) == INVALID
    assert [app.post("revoke", token=last["refresh_token"]) for _ in range(2)] == [{}, {}]
    assert device.refusal("GET", WHOAMI)[0] == 401 and app.refresh(last) == INVALID
    ada.ok("GET", WHOAMI)


def test_a_client_may_register_only_its_own_redirect_uris(server):
    def status(kind, uri):
        body = {
            "client_uri": "https://example.org",
            "application_type": kind,
            "redirect_uris": [uri],
        }
        return requests.post(f"{server.client_url}{OAUTH}/register", json=body).status_code

    for uri in ("org.example.app:/back", "http://127.0.0.1/back"):
        assert (status("native", uri), status("web", uri)) == (201, 400)
    bad = ["https://badexample.org/", "https://a.test\\@example.org/", "http://example.org/", ""]
    bad += ["https://example.org/#a", "org.examples:/", "org.example://host", "javascript:a()"]
    assert {status("native", uri) for uri in bad} == {400}


def test_a_wrong_request_to_authorize_gets_a_page_and_no_redirect(server):
    app = App(server.client_url)
    for name in (
        "client_id",
        "redirect_uri",
        "scope",
        "response_type",
        "response_mode",
        "code_challenge",
        "code_challenge_method",
    ):
        for value in ("", "plain", 'é"\\'):
            assert Visitor(app.url).open(app.link(**{name: value})).status_code == 400, name
    assert (
        Visitor(app.url).open(app.link(code_challenge="", code_challenge_method="")).status_code
        == 400
    )


def test_the_account_page(server):
    ada, visitor = register(server), Visitor(server.client_url)
    spare = ada.log_in(initial_device_display_name="<i>")

    def reset():
        body = {"master_key": Key(ada.user_id).published("master")}
        return ada.request("POST", "/keys/device_signing/upload", body)

    def visit(link=BASE_URL + "/_matrix/cairn/account", password=PASSWORD):
        visitor.open(link)
        return visitor.press("Sign in", username=ada.user_id, password=password)

    assert reset().ok
    visit(reset().json()["params"]["m.oauth"]["url"])
    assert not reset().ok and visitor.press("Allow").ok
    assert [reset().ok, reset().ok] == [True, False]
    assert "&lt;i&gt;" in visit().text
    action, fields = visitor.form(f"Sign out {spare.device_id}")
    assert visitor.open(action, fields | {"token": ada.token}).status_code == 400
    assert visitor.open(action, fields).ok and spare.refusal("GET", WHOAMI)[0] == 401
    assert visitor.press("Change", password="another").ok
    assert visitor.open(action, fields).status_code == 400
    visit(password="another")
    assert visitor.press("Deactivate", sure="on").ok and ada.refusal("GET", WHOAMI)[0] == 401


def test_codes_work_once_across_nodes_and_a_killed_one(start_cairn, provider):
    cluster = start_cairn(nodes=3, shards=3, settings=provider.settings)
    nodes, codes = urls(cluster), {}
    for name in [fresh_name() for _ in range(9)]:
        (visitor := Visitor(*nodes)).open(App(nodes[0]).link())
        visitor.press("Continue")
        pass_provider(visitor, name)
        codes[name] = returned(visitor.press())["code"]
    cluster.kill(cluster.nodes()[0])
    for name, code in codes.items():
        tokens = App(nodes[2]).refresh(App(nodes[1]).post(code=code))
        assert App(nodes[2]).post(code=code) == INVALID
        assert name in Device(nodes[1], tokens["access_token"]).ok("GET", WHOAMI)["user_id"]


def test_the_pages_in_chromium(authority, tmp_path):
    def submit(button, **typed):
        pressed = browser.find_element(By.XPATH, f"//button[normalize-space()='{button}']")
        for name, text in typed.items():
            browser.find_element(By.NAME, name).send_keys(text)
        if browser.current_url.startswith(url):
            fields = browser.find_elements(By.CSS_SELECTOR, "button, input:not([type=hidden])")
            assert all(field.accessible_name for field in fields)
        pressed.click()

    def signed_in_as():
        WebDriverWait(browser, 30).until(lambda _: "/health?code=" in browser.current_url)
        tokens = app.post(code=browser.current_url.partition("code=")[2])
        return Device(url, tokens["access_token"]).ok("GET", WHOAMI)["user_id"]

    server = Cairn(tmp_path / "cairn", authority, shards=2)
    provider, mailbox = Provider(url := server.client_url), Mailbox()
    server.settings |= provider.settings | mailbox.settings
    server.settings |= {"processes.fronts": "1", "processes.shard_workers": "1"}
    with provider, mailbox, server, chromium(tmp_path / "profile") as browser:
        browser.implicitly_wait(30)
        app = App(url, redirect_uri="http://127.0.0.1/health", application_type="native")
        app.own["redirect_uri"] = f"{url}/health"
        browser.get(app.link(state=""))
        submit("Continue with single sign-on")
        submit("Sign-in", login="grace", password="any")
        submit("Continue")
        WebDriverWait(browser, 30).until(lambda _: "Create your account" in browser.title)
        submit("Continue")
        assert signed_in_as().startswith("@grace:")

        ada, address = member_with_address(server)
        browser.get(app.link(state=""))
        browser.find_element(By.LINK_TEXT, "Forgot your password?").click()
        submit("Send a link", email=address)
        WebDriverWait(browser, 30).until(lambda _: "Check your mail" in browser.title)
        browser.get(*mailbox.links_to(address))
        submit("Reset my password", password="näw & secret")
        WebDriverWait(browser, 30).until(lambda _: "Password changed" in browser.title)
        browser.get(app.link(state=""))
        submit("Sign in", username=address, password="näw & secret")
        assert signed_in_as() == ada.user_id
        assert not [each for each in browser.get_log("browser") if "/cairn/" in each["message"]]


def test_a_lock_shuts_every_way_in_and_keeps_the_session(server):
    ada, app = register(server), App(url := server.client_url)
    tokens, code = app.post(code=app.code_for(ada)), app.code_for(ada)
    path = f"/_synapse/admin/v2/users/{ada.user_id}"
    operator(server).ok("PUT", path, {"locked": True})
    for grant in ("authorization_code", "refresh_token"):
        form = app.own | tokens | {"grant_type": grant, "code": code, "code_verifier": VERIFIER}
        assert Device(url).refusal("POST", OAUTH + "/token", data=form) == (401, "M_USER_LOCKED")
    for link in (app.link(), BASE_URL + "/_matrix/cairn/account"):
        (visitor := Visitor(url)).open(link)
        page = visitor.press("Sign in", username=ada.user_id, password=PASSWORD)
        assert page.status_code == 401 and "has been locked" in page.text
    operator(server).ok("PUT", path, {"locked": False})
    Device(url, app.refresh(tokens)["access_token"]).ok("GET", WHOAMI)


def test_a_refresh_that_must_wait_gets_no_status_at_which_clients_sign_out(start_cairn, provider):
    server = start_cairn(shards=2, settings=provider.settings | {"limits.rate": "true"})
    app, anyone = App(server.client_url), Device(server.client_url)
    form = app.own | app.post(code=app.code_for(register(server))) | {"grant_type": "refresh_token"}
    replies = (anyone.request("POST", OAUTH + "/token", data=form) for _ in range(10_000))
    refused = next(reply for reply in replies if not reply.ok)
    assert (refused.status_code, refused.json()["errcode"]) == (503, "M_LIMIT_EXCEEDED")
    assert refused.headers["retry-after"]
    eventually(lambda: next(replies).ok)


def test_a_locked_member_is_told_so_after_the_access_token_has_expired(start_cairn, provider):
    server = start_cairn(shards=2, settings=provider.settings | {"sessions.refresh_after": "1s"})
    ada, app = register(server), App(server.client_url)
    device = Device(app.url, app.post(code=app.code_for(ada))["access_token"])
    eventually(lambda: device.refusal("GET", WHOAMI) == (401, "M_UNKNOWN_TOKEN"))
    for is_locked, errcode in ((True, "M_USER_LOCKED"), (False, "M_UNKNOWN_TOKEN")):
        operator(server).ok("PUT", f"/_synapse/admin/v2/users/{ada.user_id}", {"locked": is_locked})
        assert device.refusal("GET", WHOAMI) == (401, errcode)


@pytest.mark.parametrize(("mode", "joint"), [("query", "&"), ("fragment", "#")])
def test_a_code_goes_to_the_very_address_that_was_registered(server, mode, joint):
    uri, visitor = "org.example.app:///back?bare&a=%ff", Visitor(server.client_url)
    app = App(server.client_url, redirect_uri=uri, application_type="native")
    visitor.open(app.link(response_mode=mode))
    page = visitor.press("Sign in", username=register(server).user_id, password=PASSWORD)
    assert page.headers["location"].startswith(f"{uri}{joint}code=")


def test_a_session_of_the_api_is_not_renewed_once_that_is_off(start_cairn, provider):
    server = start_cairn(shards=2, settings=provider.settings)
    tokens = (app := App(server.client_url)).post(code=app.code_for(register(server)))
    server.stop()
    server.settings["oidc.oauth_api"] = "false"
    server.start()
    assert Device(server.client_url).refusal("POST", "/refresh", tokens)[0] == 401


def test_a_double_click_submits_a_form_once(server, tmp_path):
    script = """
        let count = 0;
        addEventListener("submit", (event) => {
            count += !event.defaultPrevented;
            event.preventDefault();
        });
        const form = document.querySelector("form[action$=provider]");
        form.requestSubmit();
        form.requestSubmit();
        return count;"""
    with chromium(tmp_path / "profile") as browser:
        browser.get(App(server.client_url).link().replace(BASE_URL, server.client_url, 1))
        assert browser.execute_script(script) == 1
