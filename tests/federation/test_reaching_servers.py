"""The federation client against host names, from a name server of the test's own."""

import asyncio
import socket
import ssl
import subprocess
import time
from email.utils import formatdate

import pytest
from aiohttp import web

from cairn.api.dispatch import refusal
from cairn.federation.client import REQUESTS_AT_ONCE
from cairn.federation.errors import Refused, Unreachable
from cairn.federation.settings import FederationSettings
from cairn.federation.web import WebClient
from sim.servers.authority import Identity
from tests.federation.network import Network
from tests.rigs.waiting import eventually


@pytest.fixture
async def network(authority, tmp_path):
    async with Network(authority, tmp_path) as network:
        yield network


async def fine(request):
    return web.json_response({})


async def test_names_that_never_resolve_hold_up_no_other(network):
    names = {f"n{number}.broken.test" for number in range(20)}
    stuck = [asyncio.create_task(network.client.call_raw(f"{n}:1", "GET", "/")) for n in names]
    await eventually(lambda: network.names.ignored == names)
    assert await network.client.call_raw(await network.serve("a.test", fine), "GET", "/") == b"{}"
    # The cluster finds its own nodes through the event loop.
    assert await asyncio.get_running_loop().getaddrinfo("localhost", 1)
    assert not any(task.done() for task in stuck)
    for task in stuck:
        task.cancel()


async def test_every_srv_target_is_tried_within_one_request(network):
    port = (await network.serve("up.test", fine, certified="a.test")).split(":")[1]
    with socket.socket() as closed:
        closed.bind(("127.0.0.1", 0))
        down = [f"{n} 0 {closed.getsockname()[1]} up.test." for n in range(5)]
        targets = [*down, f"7 0 {port} unnamed.test.", f"9 0 {port} up.test."]
        network.names.records["_matrix-fed._tcp.a.test", "SRV"] = targets
        async with network.client.stream("a.test", "GET", "/") as response:
            assert await response.read() == b"{}"
    assert (await network.discovery.routes("a.test"))[0].address == f"up.test:{port}"


async def test_a_burst_waits_its_turn_and_is_repeated_after_a_429(network):
    running, most, refused = 0, 0, set()

    async def answer(request):
        nonlocal running, most
        running += 1
        most = max(most, running)
        await asyncio.sleep(0.05)
        running -= 1
        if request.path.endswith("7") and request.path not in refused:
            refused.add(request.path)
            return web.json_response({"retry_after_ms": 10}, status=429)
        return web.Response(body=request.path)

    server, paths = await network.serve("a.test", answer), [f"/{n}" for n in range(60)]
    answers = await asyncio.gather(*[network.client.call_raw(server, "GET", p) for p in paths])
    assert [each.decode() for each in answers] == paths
    assert len(refused) == 6 and most <= REQUESTS_AT_ONCE


@pytest.mark.parametrize("form", ["body", "seconds", "date", "nonsense"])
async def test_a_429_that_asks_for_a_long_wait_is_passed_on_with_the_wait(network, form):
    async def answer(request):
        asked.append(request)
        date = formatdate(time.time() + 600, usegmt=True)
        header = {"seconds": "600", "date": date, "nonsense": "-²"}.get(form)
        body = {"retry_after_ms": 600_000 if form in ("body", "nonsense") else 1}
        return web.json_response(body, status=429, headers=header and {"retry-after": header})

    asked = []
    with pytest.raises(Refused, match="429") as caught:
        await network.client.call_raw(await network.serve("a.test", answer), "GET", "/")
    status, headers, body = refusal(caught.value)
    assert (status, len(asked)) == (429, 1)
    assert 500 < int(dict(headers)["retry-after"]) <= 600
    assert b"M_LIMIT_EXCEEDED" in body and b"retry_after_ms" in body


async def test_equal_reads_are_shared_but_never_with_one_that_has_left(network):
    asked, release = [], asyncio.Event()

    async def answer(request):
        asked.append(number := len(asked))
        await release.wait()
        return web.Response(body=b"%d" % number)

    def ask():
        return asyncio.create_task(network.client.call_raw(server, "GET", "/", is_shared=True))

    server = await network.serve("a.test", answer)
    early = ask()
    await eventually(lambda: asked)
    later = [ask() for _ in range(100)]
    release.set()
    assert (await early, {*await asyncio.gather(*later)}, asked) == (b"0", {b"1"}, [0, 1])


async def test_a_plain_openssl_authority_works_where_python_is_strict(tmp_path, monkeypatch):
    def as_from_python_3_13(make=ssl.create_default_context):
        tls = make()
        tls.verify_flags |= ssl.VERIFY_X509_STRICT
        return tls

    def certify(name, *more):
        key = ["-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes"]
        files = ["-keyout", f"{name}.key", "-out", f"{name}.pem", "-subj", f"/CN={name}"]
        command = ["openssl", "req", "-x509", *key, *files, *more]
        subprocess.run(command, cwd=tmp_path, check=True, capture_output=True)

    certify("ca")
    certify("a", "-CA", "ca.pem", "-CAkey", "ca.key", "-addext", "subjectAltName=IP:127.0.0.1")
    monkeypatch.setattr(ssl, "create_default_context", as_from_python_3_13)
    runner = web.ServerRunner(web.Server(fine))
    await runner.setup()
    tls = Identity(tmp_path / "a.pem", tmp_path / "a.key").server_context()
    await web.TCPSite(runner, "127.0.0.1", 0, ssl_context=tls).start()
    client = WebClient(FederationSettings("127.0.0.1/32", extra_ca=str(tmp_path / "ca.pem")))
    try:
        url = f"https://127.0.0.1:{runner.addresses[0][1]}/"
        assert (await client.fetch("GET", url)).status == 200
        with pytest.raises(Unreachable, match="mismatch"):
            await client.fetch("GET", url, tls_name="other.test")
    finally:
        await client.close()
        await runner.cleanup()
