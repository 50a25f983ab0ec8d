import asyncio
import ssl
from concurrent.futures import ThreadPoolExecutor

import pytest
from aiosmtpd.smtp import AuthResult

from cairn.cluster.deployment.home import SetupError
from cairn.node.settings_file import apply_overrides
from sim.servers.authority import Authority
from tests.accounts.members import PASSWORD, Device, fresh_name, operator, register
from tests.accounts.test_accounts_on_a_cluster import urls
from tests.backup.backup_rig import back_up, restored
from tests.move.moving_rig import tracebacks
from tests.rigs.basics import until
from tests.rigs.cairn import running_cairn
from tests.signon.mailbox import Mailbox
from tests.signon.visitor import BASE_URL, Visitor

ADD, RESET = "/account/3pid/email/requestToken", "/account/password/email/requestToken"
USERS = "/_synapse/admin/v2/users/"
NEW = "a new pässword"
UNCONFIRMED = (401, "M_UNAUTHORIZED")


@pytest.fixture(scope="module")
def mailbox():
    with Mailbox() as running:
        yield running


def settings(mailbox):
    return {"client.base_url": BASE_URL, **mailbox.settings}


@pytest.fixture(scope="module")
def server(tmp_path_factory, authority, mailbox):
    directory = tmp_path_factory.mktemp("cairn")
    with running_cairn(directory, authority, shards=4, settings=settings(mailbox)) as running:
        yield running
        assert not tracebacks(running)


def wish(address, attempt=1):
    return {"email": address, "client_secret": "a.secret", "send_attempt": attempt}


def addresses(*names):
    return {"threepids": [{"medium": "email", "address": name} for name in names]}


def member_with_address(server):
    member, address = register(server), f"{fresh_name()}@example.org"
    operator(server).ok("PUT", USERS + member.user_id, addresses(address))
    return member, address


def begin_reset(url, address):
    """Gives the request that ends the reset."""
    mail = {"client_secret": "a.secret", **Device(url).ok("POST", RESET, wish(address))}
    auth = {"type": "m.login.email.identity", "threepid_creds": mail}
    return "POST", "/account/password", {"new_password": NEW, "auth": auth}


def confirm(link, *nodes):
    visitor = Visitor(*nodes)
    page = visitor.open(link)
    return visitor.press().status_code if page.ok else page.status_code


def test_an_address_is_added_signs_in_and_is_removed(server, mailbox):
    ada, anyone, address = register(server), Device(server.client_url), "ada&'@example.org"
    session = anyone.ok("POST", ADD, wish(" Ada&'@Example.org"))
    body = {"client_secret": "a.secret", "auth": ada.credentials(), **session}
    assert ada.refusal("POST", "/account/3pid/add", body) == (400, "M_THREEPID_AUTH_FAILED")
    [link] = mailbox.links_to(address)
    assert "ada&amp;&#39;@" in Visitor(server.client_url).open(link).text
    assert confirm(link, server.client_url) == 200
    assert ada.refusal("POST", "/account/3pid/add", body | {"auth": None})[0] == 401
    assert ada.refusal("POST", "/account/3pid/add", body | {"client_secret": "other"})[0] == 400
    ada.ok("POST", "/account/3pid/add", body)
    assert [each["address"] for each in ada.ok("GET", "/account/3pid")["threepids"]] == [address]
    assert anyone.refusal("POST", ADD, wish(address, 2)) == (400, "M_THREEPID_IN_USE")
    named = {"type": "m.id.thirdparty", "medium": "email", "address": address.upper()}
    assert ada.log_in(identifier=named).user_id == ada.user_id
    ada.ok("POST", "/account/3pid/delete", named)
    assert anyone.refusal("POST", "/login", ada.credentials() | {"identifier": named})[0] == 403
    assert ada.refusal("POST", "/account/3pid/add", body) == (400, "M_THREEPID_AUTH_FAILED")


def test_a_reset_needs_the_button_and_works_once(server, mailbox):
    (ada, address), anyone = member_with_address(server), Device(url := server.client_url)
    finish = begin_reset(url, address)
    assert begin_reset(url, address) == finish
    [link] = mailbox.links_to(address)
    assert Visitor(url).open(link).ok
    assert anyone.refusal(*finish) == UNCONFIRMED
    assert [confirm(link, url), confirm(link, url)] == [200, 400]
    with ThreadPoolExecutor(4) as pool:
        statuses = pool.map(lambda _: anyone.request(*finish).status_code, range(4))
    assert sorted(statuses) == [200, 401, 401, 401]
    assert ada.refusal("GET", "/account/whoami")[0] == 401
    assert anyone.refusal("POST", "/login", ada.credentials())[0] == 403
    ada.log_in(NEW)
    again = begin_reset(url, address)
    assert confirm(link, url) == 400
    assert anyone.refusal(*again) == UNCONFIRMED


@pytest.mark.parametrize("change", ["password", "address", "deactivation"])
def test_a_change_of_the_account_ends_a_confirmed_reset(server, mailbox, change):
    ada, address = member_with_address(server)
    finish = begin_reset(server.client_url, address)
    assert confirm(*mailbox.links_to(address), server.client_url) == 200
    path = {"password": "password", "address": "3pid/delete", "deactivation": "deactivate"}[change]
    body = {"new_password": PASSWORD, "medium": "email", "address": address}
    ada.ok("POST", f"/account/{path}", body | {"auth": ada.credentials()})
    assert Device(server.client_url).refusal(*finish) == UNCONFIRMED
    taking = operator(server).request("PUT", USERS + register(server).user_id, addresses(address))
    assert taking.ok == (change != "password")


def test_removing_an_address_ends_its_links_for_good_and_no_others(server, mailbox):
    (ada, removed), kept, url = member_with_address(server), "kept@example.org", server.client_url
    operator(server).ok("PUT", USERS + ada.user_id, addresses(kept, removed))
    begin_reset(url, removed), begin_reset(url, kept)
    for held in (addresses(kept), addresses(kept, removed)):
        operator(server).ok("PUT", USERS + ada.user_id, held)
        assert confirm(*mailbox.links_to(removed), url) == 400
    assert confirm(*mailbox.links_to(kept), url) == 200


def test_a_lock_refuses_a_link_without_using_it_up(server, mailbox):
    (ada, address), url = member_with_address(server), server.client_url
    finish = begin_reset(url, address)
    for is_locked, status in ((True, 401), (False, 200)):
        operator(server).ok("PUT", USERS + ada.user_id, {"locked": is_locked})
        assert confirm(*mailbox.links_to(address), url) == status
    Device(url).ok(*finish)


def test_a_reset_link_never_goes_to_another_domain(server, mailbox):
    """Case folding makes "ss" of "ß", but those are two domains, which may have two owners."""
    operator(server).ok("PUT", USERS + register(server).user_id, addresses("Ada@Faß.test"))
    anyone = Device(server.client_url)
    assert anyone.refusal("POST", RESET, wish("ada@fass.test")) == (400, "M_THREEPID_NOT_FOUND")
    anyone.ok("POST", RESET, wish("ADA@faß.TEST"))
    assert mailbox.links_to("ada@faß.test") and not mailbox.links_to("ada@fass.test")


def test_unknown_and_bad_addresses_get_no_mail(server, mailbox):
    anyone, before = Device(server.client_url), len(mailbox.mails)
    assert anyone.refusal("POST", RESET, wish("no@example.org")) == (400, "M_THREEPID_NOT_FOUND")
    for bad in ("", "a", "a@b\r\nBcc: c@d", "a@b,c@d", "=?utf-8?q?a?=@b", "a" * 300 + "@b", "\0@b"):
        assert anyone.refusal("POST", ADD, wish(bad)) == (400, "M_INVALID_PARAM")
    assert len(mailbox.mails) == before


def test_of_accounts_that_race_for_an_address_one_gets_it(server):
    admin, paths = operator(server), [USERS + register(server).user_id for _ in range(6)]
    with ThreadPoolExecutor(6) as pool:
        won = list(pool.map(lambda path: admin.request("PUT", path, addresses("r@a.ce")).ok, paths))
    assert sum(won) == 1 and won == [bool(admin.ok("GET", path)["threepids"]) for path in paths]
    found = admin.ok("GET", "/_synapse/admin/v1/threepid/email/users/r@a.ce")
    assert USERS + found["user_id"] == paths[won.index(True)]


def test_a_mail_server_that_is_down_or_lacks_tls_is_an_error_and_costs_nothing(start_cairn):
    def check(server, session, envelope, mechanism, given):
        passwords.append(given.password)
        return AuthResult(success=True)

    mailbox, passwords = Mailbox(authenticator=check, auth_require_tls=False), []
    extra = {"email.user": "chat", "email.secret": "sesame", "limits.rate": "true"}
    server = start_cairn(shards=2, settings=settings(mailbox) | extra)
    anyone = Device(server.client_url)
    assert anyone.refusal("POST", ADD, wish("a@example.org")) == (502, "M_UNKNOWN")
    with mailbox:
        assert anyone.refusal("POST", ADD, wish("a@example.org")) == (502, "M_UNKNOWN")
    assert not passwords
    mailbox.options["tls_context"] = tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(server.identity.certificate, server.identity.key)
    with mailbox:
        statuses = [anyone.refusal("POST", ADD, wish("a@example.org", n))[0] for n in range(1, 7)]
    assert statuses == [200] * 5 + [429]
    assert passwords == [b"sesame"] * len(mailbox.mails) == [b"sesame"] * 5


def test_a_local_mail_server_with_an_untrusted_certificate_needs_tls_off(start_cairn, tmp_path):
    tls = Authority(tmp_path / "untrusted").issue("mail.test").server_context()
    with Mailbox(tls_context=tls) as mailbox:
        server = start_cairn(shards=1, settings=settings(mailbox) | {"email.tls": "false"})
        Device(server.client_url).ok("POST", ADD, wish("a@example.org"))
    assert len(mailbox.mails) == 1
    with pytest.raises(SetupError, match="nor a password"):
        more = settings(mailbox) | {"email.tls": "false", "email.user": "a", "email.secret": "b"}
        apply_overrides({}, map("=".join, more.items()))


def test_resets_go_on_across_nodes_and_a_killed_one(start_cairn, mailbox):
    cluster = start_cairn(nodes=3, shards=3, settings=settings(mailbox))
    first, second, third = urls(cluster)
    members = [member_with_address(cluster) for _ in range(9)]
    finishes = [begin_reset(first, address) for _, address in members]
    cluster.kill(cluster.nodes()[0])
    for (member, address), finish in zip(members, finishes, strict=True):
        assert confirm(*mailbox.links_to(address), second, third) == 200
        Device(second).ok(*finish)
        assert Device(third).refusal(*finish) == UNCONFIRMED
        member.at(third).log_in(NEW)


async def test_a_restore_keeps_addresses_and_revives_no_reset(
    start_cairn, mailbox, tmp_path, monkeypatch
):
    monkeypatch.setenv("CAIRN_RECOVERY_KEY", "a recovery key")
    old = await asyncio.to_thread(start_cairn, shards=2, settings=settings(mailbox))
    (ada, address), (_, other) = member_with_address(old), member_with_address(old)
    finish, _ = begin_reset(url := old.client_url, address), begin_reset(url, other)
    assert confirm(*mailbox.links_to(address), url) == 200
    await back_up(old, tmp_path / "backups")
    Device(url).ok(*finish)
    await asyncio.to_thread(old.stop)
    async with restored(old, tmp_path / "backups", tmp_path / "new"):
        assert Device(url).refusal(*finish) == UNCONFIRMED
        assert confirm(*mailbox.links_to(other), url) == 400
        assert Device(url).refusal(*begin_reset(url, address)) == UNCONFIRMED
        assert ada.ok("GET", "/account/3pid")["threepids"][0]["address"] == address


@pytest.mark.parametrize(
    ("override", "advice"),
    [
        ("client.base_url=", "needs client.base_url"),
        ("email.sender=", "both email.smtp and email.sender"),
        ("email.sender=Chat", "write email.sender"),
        ("email.smtp=https://mail.test", "write email.smtp"),
        ("email.smtp=smtp://me:secret@mail.test", "email.user and email.secret"),
    ],
)
def test_wrong_settings_are_explained(override, advice):
    right = [f"client.base_url={BASE_URL}", "email.smtp=mail.test:25", "email.sender=a@b.test"]
    apply_overrides({}, right)
    with pytest.raises(SetupError, match=advice):
        apply_overrides({}, [*right, override])


def test_a_mail_that_is_asked_for_again_after_a_rotation_works(start_cairn, mailbox):
    server = start_cairn(shards=1, settings=settings(mailbox))
    (_, address), anyone = member_with_address(server), Device(url := server.client_url)
    method, path, body = begin_reset(url, address)
    server.report("key", "rotate")
    assert until(lambda: Visitor(url).open(mailbox.links_to(address)[0]).status_code == 400)
    body["auth"]["threepid_creds"] |= anyone.ok("POST", RESET, wish(address, 2))
    assert confirm(mailbox.links_to(address)[-1], url) == 200
    anyone.ok(method, path, body)
