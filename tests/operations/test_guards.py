"""Every route and every port of a running server, asked by someone who may not."""

import asyncio
import re
import socket
import ssl

import psutil
import pytest

from cairn.api.http import ROUTES
from cairn.cluster.deployment.certificates import create_authority, issue
from cairn.cluster.deployment.home import Home
from cairn.net.rpc.connection import WIRE_VERSION
from tests.accounts.members import register
from tests.move.moving_rig import move
from tests.operations.watching import ask, operator_token, watcher_token
from tests.rigs.cairn import running_cairn
from tests.signon.steps import STEPS, Attempt, counterparts

PUBLIC = re.compile(
    r"/health|/ready|/_cairn/dashboard(/\{name\})?|/\.well-known/matrix/\w+"
    r"|/_matrix/key/v2/.*|/_matrix/federation/v1/version|/_matrix/client/versions"
    r"|/_matrix/client/v3/(login|refresh|register|register/available)"
    r"|/_matrix/client/v1/register/m.login.registration_token/validity"
    r"|/_matrix/client/v3/account/(3pid|password)/email/requestToken"
    r"|/_matrix/client/v3/login/sso/redirect(/\{provider\})?"
    r"|/_matrix/cairn/(oauth/(register|authorize|revoke)|sign-in/forgotten)"
    r"|/_matrix/client/v1/auth_metadata"
)
"""What the specification, or a load balancer, needs to reach with no credentials."""
PUBLIC_READS = re.compile(
    r"GET /_matrix/(client/v3/(profile|directory)/.*|client/.*summary/\{room\}"
    r"|cairn/account|media/v3/(download|thumbnail)/.*)"
)
"""These show only what is published or a sign-in form. Media routes also need a setting."""
PROVEN = [step for step in STEPS if step.proof]
"""Steps of sign-on that take a proof in a field."""
TOKENLESS = {str(step) for step in PROVEN} - {"POST /_matrix/client/v3/account/3pid/add"}
WATCHABLE = re.compile(r"/_cairn/admin/v1/(metrics|overview|outlook)")
SHARED_SECRET = "/_synapse/admin/v1/register"
"""It gives a nonce to anyone, and an account for a MAC of that nonce."""


def is_admin_route(template):
    return template.startswith(("/_synapse/", "/_cairn/")) and not PUBLIC.fullmatch(template)


@pytest.fixture(scope="module")
def with_sign_on(tmp_path_factory, authority):
    """A server that has all of it configured, and its mailbox."""
    with (
        counterparts() as (settings, mailbox),
        running_cairn(tmp_path_factory.mktemp("cairn"), authority, settings=settings) as server,
    ):
        yield server, mailbox


@pytest.fixture
async def everything(cairn, new_user):
    """Each route as a request about things that exist, all of them on this server."""
    owner = await new_user(cairn)
    room_id = await owner.create_room(preset="private_chat")
    values = {
        "room_id": room_id,
        "user_id": owner.user_id,
        "event_id": await owner.send(room_id, {"msgtype": "m.text", "body": "private"}),
        "server_name": cairn.server_name,
        "server": cairn.server_name,
    }

    def path_of(template):
        return re.sub(r"\{(\w+)\}", lambda match: values.get(match[1], "1"), template)

    return [(method, template, path_of(template)) for method, template, _ in ROUTES]


def statuses(cairn, requests, token=None, **options):
    return {
        f"{method} {template}": ask(
            cairn.client_url, path, token, method, None if method == "GET" else {}, **options
        ).status
        for method, template, path in requests
    }


def all_but(found, *expected):
    assert found
    return {request: status for request, status in found.items() if status not in expected}


def test_only_public_routes_answer_a_stranger(cairn, everything):
    guarded = [r for r in everything if not PUBLIC.fullmatch(r[1]) and r[1] != SHARED_SECRET]
    guarded = [r for r in guarded if not PUBLIC_READS.fullmatch(f"{r[0]} {r[1]}")]
    guarded = [r for r in guarded if f"{r[0]} {r[1]}" not in TOKENLESS]
    assert len(guarded) > 150
    forged = {"Authorization": f'X-Matrix origin="{cairn.server_name}",key="ed25519:a",sig="AA"'}
    for credentials in ({}, {"token": "guessed"}, {"headers": forged}):
        assert all_but(statuses(cairn, guarded, **credentials), 401) == {}


def test_a_step_of_sign_on_takes_only_its_own_kind_of_proof(with_sign_on):
    server, _ = with_sign_on
    attempts = [Attempt(step, *with_sign_on) for step in PROVEN]
    tokens = ["", "guessed", register(server).token, operator_token(server)]
    for attempt in attempts:
        step = attempt.step
        right = attempt.fields[step.proof]
        others = [a.fields[a.step.proof] for a in attempts if a.step.prepare != step.prepare]
        for wrong in (*tokens, *others, right[:-4]):
            assert attempt.send(**{step.proof: wrong}).status_code in (400, 403), (step, wrong)
    for attempt in attempts:
        assert attempt.send().status_code == attempt.step.status, attempt.step


def test_no_page_of_sign_on_is_served_unless_configured(cairn, everything):
    pages = [r for r in everything if re.search(r"^/_matrix/cairn/|sso/|auth_metadata", r[1])]
    links = {f"{method} /_matrix/cairn/email/confirm": 400 for method in ("GET", "POST")}
    assert all_but(statuses(cairn, pages), 404) == links


async def test_admin_routes_refuse_members_and_the_watcher(cairn, everything, new_user):
    admin = [r for r in everything if is_admin_route(r[1]) and r[1] != SHARED_SECRET]
    member = await new_user(cairn)
    assert all_but(statuses(cairn, admin, member.access_token), 403) == {}
    seen = all_but(statuses(cairn, admin, watcher_token(cairn)), 401)
    assert seen == {f"GET {t}": 200 for _, t, _ in admin if WATCHABLE.fullmatch(t)}
    reads = [request for request in admin if request[0] == "GET"]
    assert all_but(statuses(cairn, reads, operator_token(cairn)), 200, 400, 404) == {}

    nonce = ask(cairn.client_url, SHARED_SECRET).json()["nonce"]
    wish = {"nonce": nonce, "username": "eve", "password": "p" * 12, "admin": True, "mac": "0" * 40}
    assert ask(cairn.client_url, SHARED_SECRET, None, "POST", wish).status == 403


PING = bytes([WIRE_VERSION]) + b"\0\0\0\6\x91\x94\4\0\xa0\xc0"
GREETINGS = (PING, b"GET /version HTTP/1.1\r\nHost: x\r\n\r\n")


def reply_to(address, greeting, context):
    """What the port says, leaving out TLS's own complaints."""
    try:
        with socket.create_connection(address, timeout=10) as plain:
            stream = context.wrap_socket(plain) if context else plain
            with stream:
                stream.sendall(greeting)
                reply = stream.recv(1000)
    except (ssl.SSLError, ConnectionError):
        return b""
    return b"" if reply.startswith(b"\x15\3") or b"HTTP request to an HTTPS" in reply else reply


def listening(cairn):
    """Asked of the processes themselves, so that a port which nobody documented is found too."""
    ports, sockets = set(), set()
    for process in cairn.programs.living():
        for each in process.net_connections("all"):
            if each.family == socket.AF_UNIX and each.type == socket.SOCK_STREAM and each.laddr:
                sockets.add(each.laddr)
            elif each.status == psutil.CONN_LISTEN:
                ports.add(tuple(each.laddr))
    public = {cairn.port, cairn.federation_port}
    for node in cairn.status()["nodes"]:
        public |= {node["port"], node["federation_port"]}
        public |= {int(node[key].rpartition(":")[2]) for key in ("poll_url", "tls_poll_url")}
    return {address for address in ports if address[1] not in public}, sockets


def client_context(credentials):
    context = credentials.context(is_server=False) if credentials else ssl.create_default_context()
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    return context


async def test_no_internal_port_answers_a_stranger_during_a_move(start_cairn, tmp_path):
    old, new = await asyncio.gather(
        asyncio.to_thread(start_cairn, nodes=3, shards=4),
        asyncio.to_thread(start_cairn, standby=True),
    )
    await move(old, "start", "--to", new.data)
    (stranger := Home(tmp_path)).secrets.mkdir()
    create_authority(stranger, Home(old.data).read_charter().cluster_id)
    for cairn, other, gateway in ((old, new, 5), (new, old, 6)):
        ports, sockets = listening(cairn)
        assert gateway in {port % 100 for _, port in ports}
        contexts = [None, *map(client_context, (None, issue(stranger), issue(Home(other.data))))]
        for address in ports:
            assert address[0].startswith("127.")
            replies = {reply_to(address, hello, tls) for hello in GREETINGS for tls in contexts}
            assert replies == {b""}, address
        member = client_context(issue(Home(cairn.data)))
        assert any(reply_to(address, PING, member) for address in ports if address[1] % 100 == 0)
        assert [path for path in sockets if not path.startswith((str(cairn.data), "/proc/"))] == []
        assert cairn.data.stat().st_mode & 0o077 == 0
