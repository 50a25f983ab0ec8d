import asyncio
import re
import time
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace
from urllib.parse import quote

import pytest
from joserfc import jwt
from joserfc.jwk import ECKey
from joserfc.jws import JWSRegistry

from cairn.cluster.settings import Settings
from cairn.protocol.errors import MatrixError
from cairn.services.signon import provider as upstream
from tests.accounts.members import V3, Device, Key, fresh_name, operator, register, signed_in
from tests.accounts.test_accounts_on_a_cluster import urls
from tests.move.moving_rig import move, tracebacks
from tests.rigs.cairn import running_cairn
from tests.rigs.http import bare_front
from tests.signon.provider import (
    APP,
    START,
    Provider,
    at_consent,
    pass_provider,
    sign_on,
    token_login,
)
from tests.signon.visitor import BASE_URL, Visitor

USERS = "/_synapse/admin/v2/users/"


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


def test_each_step_works_once_and_only_in_its_own_browser(server):
    name, anyone = fresh_name(), Device(url := server.client_url)
    visitor = at_consent(name, url)
    assert "the site app.example.org" in visitor.page.text
    callback, form = visitor.page.url, visitor.form()
    assert Visitor(url).open(*form).status_code == 400
    login = token_login(visitor.press(username="another"))
    assert [visitor.open(callback).status_code, visitor.open(*form).status_code] == [400, 400]
    assert anyone.ok(*login)["user_id"] == (user_id := f"@{name}:{server.server_name}")
    assert anyone.refusal(*login) == (403, "M_FORBIDDEN")
    assert sign_on(url, name).ok("GET", f"/profile/{user_id}") == {"displayname": f"Dr {name}"}


def test_a_matching_name_links_nothing_but_an_admin_can(server):
    ada, url = register(server, name := fresh_name()), server.client_url
    visitor = at_consent(f"{name}~<stranger>", url)
    assert "&lt;stranger&gt;" in visitor.page.text
    assert "already exists" in visitor.press(username=name).text
    assert (
        Device(url).ok(*token_login(visitor.press(username=name + "2")))["user_id"] != ada.user_id
    )
    links = [{"auth_provider": "oidc", "external_id": name}]
    shown = operator(server).ok("PUT", USERS + ada.user_id, {"external_ids": links})
    assert shown["external_ids"] == links
    assert sign_on(url, name).user_id == ada.user_id


def test_sign_ins_at_the_same_moment_make_one_account(server):
    name, url = fresh_name(), server.client_url
    visitors = [at_consent(f"no name {name}", url) for _ in range(6)]
    with ThreadPoolExecutor(6) as pool:
        list(pool.map(lambda n: visitors[n].press(username=f"{name}{n // 2}"), range(6)))
    [made] = operator(server).ok("GET", USERS, params={"name": name})["users"]
    assert sign_on(url, f"no name {name}").user_id == made["name"]


def test_an_approval_is_for_one_request_by_the_same_person(server):
    name, url = fresh_name(), server.client_url
    ada, spare = sign_on(url, name), sign_on(url, name)
    asked = ada.request("DELETE", path := f"/devices/{spare.device_id}").json()
    assert asked["flows"] == [{"stages": ["m.login.sso"]}]
    body = {"auth": {"session": asked["session"]}}
    for person, status in ((fresh_name(), 403), (name, 200)):
        visitor = Visitor(url)
        visitor.open(f"{BASE_URL}{V3}/auth/m.login.sso/fallback/web?session={asked['session']}")
        assert pass_provider(visitor, person).status_code == status
    assert ada.refusal("DELETE", path, body)[0] == 401
    assert "authDone" in visitor.press().text
    assert ada.refusal("POST", "/account/deactivate", body)[0] == 401
    assert spare.refusal("DELETE", path, body)[0] == 401
    assert [ada.refusal("DELETE", path, body)[0] for _ in range(2)] == [200, 401]
    assert ada.refusal("POST", "/account/password", {"new_password": "p"})[0] == 403


def test_a_deactivated_member_gets_neither_in_nor_a_new_account(server):
    ada = sign_on(url := server.client_url, name := fresh_name())
    early = token_login(at_consent(name, url).press())
    operator(server).ok("PUT", USERS + ada.user_id, {"deactivated": True})
    assert Device(url).refusal(*early)[0] == 403
    assert "deactivated" in at_consent(name, url).press().text


def test_bad_addresses_to_return_to_are_refused(server):
    for bad in (
        "",
        "/here",
        "JavaScript:a()",
        "https://a.test@b.test",
        "http://[",
        APP + "a" * 2000,
    ):
        assert Visitor(server.client_url).open(START + quote(bad)).status_code == 400


@pytest.mark.parametrize(
    "wrong", [{"iss": "x"}, {"aud": "x"}, {"nonce": "x"}, {"exp": 1}, {"sub": ""}, {"key": "x"}]
)
def test_a_wrong_id_token_is_refused(wrong):
    front, key, now = bare_front(), ECKey.generate_key(), int(time.time())
    front.settings = Settings({"oidc": {"issuer": "https://id.test", "client_id": "cairn"}})
    right = {"iss": "i", "aud": "cairn", "sub": "ada", "nonce": "n", "iat": now, "exp": now + 600}

    def verify(claims, signer):
        token = jwt.encode({"alg": "ES256"}, claims, signer)
        given = SimpleNamespace(issuer="i", keys=[key.as_dict()], id_token=token, access_token="a")
        return upstream.Provider(front)._verified(given, given, given, "n")

    async def check():
        assert verify(right, key).sub == "ada"
        with pytest.raises(MatrixError):
            verify(right | wrong, ECKey.generate_key() if "key" in wrong else key)

    asyncio.run(check())


@pytest.mark.parametrize("odd", ["field", "long header", "key"])
async def test_what_a_provider_may_add_is_ignored(odd):
    front, key, now = bare_front(), ECKey.generate_key(), int(time.time())
    front.settings = Settings({"oidc": {"issuer": "https://id.test", "client_id": "cairn"}})
    claims = {"iss": "i", "aud": "cairn", "sub": "ada", "nonce": "n", "iat": now, "exp": now + 600}
    header = {"field": {"client_id": "cairn"}, "long header": {"x5c": ["A" * 2000]}}.get(odd, {})
    keys = [key.as_dict(), *([key.as_dict() | {"crv": "BP-256"}] if odd == "key" else [])]
    lenient = JWSRegistry(strict_check_header=False)
    token = jwt.encode({"alg": "ES256"} | header, claims, key, registry=lenient)
    given = SimpleNamespace(issuer="i", keys=keys, id_token=token, access_token="a")
    assert upstream.Provider(front)._verified(given, given, given, "n").sub == "ada"


def test_a_second_tab_leaves_the_first_its_sign_in(server):
    first = (visitor := Visitor(server.client_url)).open(START + APP)
    (second := Visitor(server.client_url)).session = visitor.session
    second.open(START + APP)
    assert first.ok and pass_provider(visitor, fresh_name()).status_code == 200


def test_an_approval_of_one_signing_key_passes_no_other(server):
    ada, path = sign_on(server.client_url, name := fresh_name()), "/keys/device_signing/upload"
    first, asked, other = ({"master_key": Key(ada.user_id).published("master")} for _ in range(3))
    ada.ok("POST", path, first)
    session, visitor = (
        ada.request("POST", path, asked).json()["session"],
        Visitor(server.client_url),
    )
    visitor.open(f"{BASE_URL}{V3}/auth/m.login.sso/fallback/web?session={session}")
    pass_provider(visitor, name)
    visitor.press()
    auth = {"auth": {"session": session}}
    assert [ada.refusal("POST", path, each | auth)[0] for each in (other, asked)] == [401, 200]


def test_a_provider_that_is_down_gets_a_page_and_passwords_go_on(start_cairn):
    server = start_cairn(shards=2, settings=(provider := Provider()).settings)
    page = Visitor(server.client_url).open(START + APP)
    assert page.status_code == 502 and "identity provider" in page.text
    register(server).log_in()
    with provider:
        sign_on(server.client_url, "ada")


def test_sign_ins_go_on_across_nodes_and_a_killed_one(start_cairn, provider):
    cluster = start_cairn(nodes=3, shards=3, settings=provider.settings)
    _, *survivors = urls(cluster)
    visitors = [at_consent(f"member{n}", *survivors) for n in range(12)]
    early = [visitor.press() for visitor in visitors[:6]]
    cluster.kill(cluster.nodes()[0])
    for n, page in enumerate([*early, *(visitor.press() for visitor in visitors[6:])]):
        assert Device(survivors[0]).ok(*token_login(page))["user_id"].startswith(f"@member{n}:")
        assert Device(survivors[1]).refusal(*token_login(page))[0] == 403
    assert operator(cluster).at(survivors[0]).ok("GET", USERS)["total"] == 12


async def test_a_sign_in_goes_on_through_a_move(start_cairn, provider):
    old = await asyncio.to_thread(start_cairn, shards=2, settings=provider.settings)
    new = await asyncio.to_thread(
        start_cairn, standby=True, server_name=old.server_name, settings=provider.settings
    )
    ada = sign_on(old.client_url, "ada")
    await move(old, "start", "--to", new.data)
    login = token_login(at_consent("ada", old.client_url).press())
    visitor = at_consent("ada", old.client_url)
    await move(old, "cutover")
    for each in (login, token_login(visitor.press())):
        assert Device(new.client_url).ok(*each)["user_id"] == ada.user_id


@pytest.mark.parametrize(
    ("given", "expected"),
    [
        (APP + "?login%54oken=planted&loginToken", APP + "?loginToken=T"),
        (APP + "?bare&a=%ff%20#/room?b", APP + "?bare&a=%ff%20&loginToken=T#/room?b"),
        ("im.app:///back", "im.app:///back?loginToken=T"),
        ("element://", "element://?loginToken=T"),
    ],
)
def test_a_client_gets_its_own_address_back_with_one_token(server, given, expected):
    (visitor := Visitor(server.client_url)).open(START + quote(given))
    pass_provider(visitor, fresh_name())
    assert re.sub(r"cairn1[\w.-]+", "T", visitor.press().headers["location"]) == expected


def test_only_a_member_with_a_password_is_offered_to_change_it(server):
    members = [register(server), sign_on(server.client_url, fresh_name())]
    offers = [each.ok("GET", "/capabilities")["capabilities"] for each in members]
    assert [each["m.change_password"]["enabled"] for each in offers] == [True, False]


def test_an_open_browser_approves_nothing_without_a_new_sign_in(server):
    visitor = at_consent(fresh_name(), url := server.client_url)
    ada = signed_in(url, Device(url).ok(*token_login(visitor.press())))
    session = ada.request("POST", "/account/deactivate", {}).json()["session"]
    fallback = f"{url}{V3}/auth/m.login.sso/fallback/web?session={session}"
    asked = visitor.session.get(fallback, allow_redirects=False).headers["location"]
    page = visitor.open(asked.replace("&prompt=login", "").replace("&max_age=0", ""))
    assert page.status_code == 403 and "signed in just now" in page.text


def test_an_open_browser_does_not_reach_the_account_page_without_a_new_sign_in(server):
    (visitor := at_consent(fresh_name(), url := server.client_url)).press()
    visitor.open(f"{url}/_matrix/cairn/account")
    to_provider = f"{url}/_matrix/cairn/sign-in/provider"
    asked = visitor.session.post(to_provider, visitor.form()[1], allow_redirects=False)
    page = visitor.open(asked.headers["location"].replace("&prompt=login&max_age=0", ""))
    assert page.status_code == 403 and "signed in just now" in page.text


def test_a_sign_in_with_no_date_or_from_before_the_request_is_not_recent():
    verdicts = [upstream.is_recent(at, 1000) for at in (None, 500, "x", 1001)]
    assert verdicts == [False, False, False, True]


def test_an_approval_to_deactivate_does_not_erase(server):
    ada, visitor = sign_on(url := server.client_url, name := fresh_name()), Visitor(url)
    session = ada.request("POST", "/account/deactivate", {}).json()["session"]
    visitor.open(f"{url}{V3}/auth/m.login.sso/fallback/web?session={session}")
    pass_provider(visitor, name)
    assert "Confirmed" in visitor.press().text
    approved = {"auth": {"session": session}}
    assert ada.refusal("POST", "/account/deactivate", approved | {"erase": True})[0] == 401
    ada.ok("POST", "/account/deactivate", approved)


async def test_a_linked_member_needs_no_userinfo():
    async def given(*_):
        return SimpleNamespace(jwks_uri="keys", userinfo_endpoint="userinfo", access_token="a")

    async def ask(kind, url, *_):
        if url == "userinfo":
            raise MatrixError(502, "M_UNKNOWN", "Refused")

    async def is_linked(person):
        return person.sub == "ada"

    (front := bare_front()).settings = Settings(
        {"oidc": {"issuer": "https://id.test", "client_id": "cairn"}}
    )
    provider = upstream.Provider(front)
    provider._metadata = provider._exchange = given
    provider._ask, provider._verified = ask, lambda *_: upstream.Person(subject)
    subject = "ada"
    assert (await provider.identify("code", "n", "v", None, is_linked)).sub == "ada"
    subject = "newcomer"
    with pytest.raises(MatrixError):
        await provider.identify("code", "n", "v", None, is_linked)
