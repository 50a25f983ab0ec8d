"""The sites in deploy/, in the real proxies. Only their ports, paths and TLS are changed."""

import http.client
import os
import shutil
import socket
import subprocess
import sys
from contextlib import closing
from pathlib import Path

import pytest

from sim.servers.ports import free_port
from tests.operations.watching import operator_token
from tests.rigs.basics import need, q, until

DEPLOY = Path(__file__).parents[2] / "deploy"
PROGRAMS = f"{Path(sys.executable).parent}{os.pathsep}{os.environ['PATH']}"


def site(name, changes):
    text = (DEPLOY / name).read_text()
    for old, new in changes.items():
        need(old in text, f"{old} in {name}")
        text = text.replace(old, new)
    return text


def nginx(root, port, upstream, polls):
    changes = {
        "127.0.0.1:7476": polls,
        "127.0.0.1:8008": f"127.0.0.1:{upstream}",
        "listen 443 ssl http2": f"listen 127.0.0.1:{port}",
        "listen [::]:443": "#",
        "ssl_certificate": "#",
        "/var/log/nginx": str(root),
    }
    kinds = "client_body", "proxy", "fastcgi", "uwsgi", "scgi"
    inner = "".join(f"{kind}_temp_path {root};\n" for kind in kinds) + site("nginx.conf", changes)
    outer = f"daemon off; master_process off; pid {root}/pid; error_log stderr; events {{}}"
    (root / "site").write_text(f"{outer} http {{ {inner} }}")
    return ["-e", "stderr", "-c", root / "site"]


def caddy(root, port, upstream, polls):
    changes = {
        "127.0.0.1:7476": polls,
        "127.0.0.1:8008": f"127.0.0.1:{upstream}",
        "\n{\n": "\n{\nadmin off\nauto_https off\n",
        "\nexample.org {": f"\nhttp://127.0.0.1:{port} {{\nbind 127.0.0.1",
    }
    (root / "site").write_text(site("Caddyfile", changes))
    return ["run", "--config", root / "site", "--adapter", "caddyfile"]


def listens(port):
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


@pytest.fixture(params=[nginx, caddy])
def proxy_for(request, tmp_path):
    """Starts the proxy, and gives a function that asks it for a path and returns the status."""
    processes, port = [], free_port()

    def ask(path, **headers):
        with closing(http.client.HTTPConnection("127.0.0.1", port, timeout=60)) as link:
            link.request("GET", path, headers=headers)
            return link.getresponse().status

    def start(upstream, polls=None):
        program = shutil.which(request.param.__name__, path=PROGRAMS)
        need(program, "scripts/install-proxies")
        polls = polls or f"127.0.0.1:{free_port()}"
        command = [program, *request.param(tmp_path, port, upstream, polls)]
        with (tmp_path / "output.log").open("w") as log:
            processes.append(subprocess.Popen(command, stderr=log, env={"HOME": str(tmp_path)}))
        need(until(lambda: listens(port)), (tmp_path / "output.log").read_text())
        return ask

    yield start
    for process in processes:
        process.kill()
        process.wait()


def test_it_refuses_all_but_the_public_paths(cairn, proxy_for):
    ask, token = proxy_for(cairn.port), {"Authorization": f"Bearer {operator_token(cairn)}"}
    for path in "/ready", "/_matrix/client/versions", "/_matrix/client/versions?" + "a" * 65_536:
        assert ask(path) == 200
    for path in "/health", "/_cairn/admin/v1/metrics", "/_synapse/admin/v2/users":
        assert ask(path, **token) == 404
    for disguise in "_matrix/b", "ready":
        # Without a token, the node itself would say 401.
        assert ask("/_synapse/admin/v2/users/" + q("@a/" + "../" * 5 + disguise)) == 404


def test_it_sends_polls_to_their_port(cairn, proxy_for):
    ask = proxy_for(free_port(), cairn.status()["nodes"][0]["poll_url"].removeprefix("http://"))
    paths = "sync?timeout=1", "rooms/!a:b/messages?dir=b", "account/whoami"
    assert [ask(f"/_matrix/client/v3/{path}") for path in paths] == [401, 401, 502]


def test_it_sends_polls_to_the_usual_port_if_theirs_is_closed(cairn, proxy_for):
    ask = proxy_for(cairn.port)
    assert [ask("/_matrix/client/v3/sync") for _ in range(3)] == [401] * 3


def test_it_passes_on_synapses_pages_for_members(proxy_for):
    ask = proxy_for(free_port())
    assert [ask(f"/_synapse/{part}/page") for part in ("client", "admin")] == [502, 404]


def test_it_logs_no_query_while_the_node_is_down(proxy_for, tmp_path):
    def logged():
        return "".join(each.read_text() for each in tmp_path.glob("*.log"))

    link = "/_matrix/cairn/email/confirm?proof=hush&access_token=hush"
    assert proxy_for(free_port())(link, Referer=f"https://example.org{link}") == 502
    assert until(lambda: "email/confirm" in logged())
    assert "hush" not in logged()
