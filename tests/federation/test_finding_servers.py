"""Discovery and the address guard. No test here connects to anything but its own listener."""

import errno
import socket

import dns.asyncresolver
import orjson
import pytest
from aiohttp import web

from cairn.federation.discovery import Discovery, Route
from cairn.federation.errors import Unreachable
from cairn.federation.guard import AddressGuard
from cairn.federation.resolver import Resolver, ServiceRecord
from cairn.federation.settings import FederationSettings
from cairn.federation.web import Answer, WebClient

PRIVATE = [
    *("127.0.0.1", "10.1.2.3", "172.16.0.1", "192.168.1.1", "169.254.1.1", "100.64.0.1"),
    *("0.0.0.0", "224.0.0.1", "192.0.0.8", "::", "::1", "fe80::1", "fc00::1", "fec0::1"),
    *("::ffff:127.0.0.1", "64:ff9b::a00:1", "2002:a00:1::", "ff02::1", "0x7f.1", "localhost"),
]


@pytest.mark.parametrize("address", PRIVATE)
def test_private_addresses_get_no_socket(address):
    with pytest.raises(OSError) as refusal:
        AddressGuard([]).open_socket((socket.AF_INET, socket.SOCK_STREAM, 0, "", (address, 1)))
    assert refusal.value.errno == errno.EACCES


def test_public_and_allowed_addresses_are_permitted():
    guard = AddressGuard(FederationSettings(allow_networks="10.0.0.0/8, ::1").allowed_networks())
    assert all(map(guard.permits, ["93.184.216.34", "2606:2800::1", "10.1.2.3", "::ffff:10.0.0.1"]))
    assert not guard.permits("192.168.0.1")


def resolver_of(folder, addresses):
    """It knows these names from its hosts file, and has no name server."""
    (folder / "hosts").write_text("".join(f"{ip} {name}\n" for name, ip in addresses.items()))
    return Resolver(dns.asyncresolver.Resolver(configure=False), folder / "hosts")


async def test_a_redirect_cannot_lead_to_a_refused_address(tmp_path):
    """Both addresses are this test's own listener, and only the first is allowed."""
    visits = []

    async def answer(request):
        visits.append(request.path)
        if request.path == "/away":
            raise web.HTTPFound(request.query["to"])
        return web.Response(body=b"x" * 100)

    runner = web.ServerRunner(web.Server(answer))
    await runner.setup()
    await web.TCPSite(runner, "127.0.0.1", 0).start()
    await web.TCPSite(runner, "127.0.0.2", 0).start()
    open_port, closed_port = (port for _, port in runner.addresses)
    resolver = resolver_of(tmp_path, {"open.test": "127.0.0.1", "closed.test": "127.0.0.2"})
    client = WebClient(FederationSettings(allow_networks="127.0.0.1/32"), resolver)
    start = f"http://open.test:{open_port}"
    try:
        assert (await client.fetch("GET", f"{start}/away?to=/end", follow_redirects=True)).body
        for host in ("closed.test", "127.0.0.2"):
            url = f"{start}/away?to=http://{host}:{closed_port}/secret"
            with pytest.raises(Unreachable, match="allow_networks"):
                await client.fetch("GET", url, follow_redirects=True)
        with pytest.raises(Unreachable, match="longer than"):
            await client.fetch("GET", f"{start}/end", limit=99)
    finally:
        await client.close()
        await runner.cleanup()
    assert "/secret" not in visits


class World:
    """Answers for `.well-known` and SRV, from tables."""

    def __init__(self, well_known, srv):
        self.well_known, self.srv, self.fetches = well_known, srv, 0

    async def fetch(self, method, url, **options):
        self.fetches += 1
        if (target := self.well_known.get(url.split("/")[2])) is None:
            raise Unreachable(url, "no such host")
        return Answer(200, {}, orjson.dumps({"m.server": target}))

    async def query(self, name):
        return self.srv.get(name, [])


WELL_KNOWN = {"a.test": "b.test:444", "c.test": "s.test", "i.test": "[::2]", "bad.test": "a b"}
SRV = {
    "_matrix-fed._tcp.s.test": [
        ServiceRecord(20, 1, "spare.test", 2, 60),
        ServiceRecord(10, 1, "main.test", 1, 60),
    ],
    "_matrix._tcp.s.test": [ServiceRecord(0, 0, "unused.test", 1, 60)],
    "_matrix._tcp.old.test": [ServiceRecord(0, 0, "host.test", 3, 60)],
}


@pytest.mark.parametrize(
    ("server", "route"),
    [
        ("192.0.2.1", Route("192.0.2.1:8448", "192.0.2.1", "192.0.2.1")),
        ("a.test:99", Route("a.test:99", "a.test:99", "a.test")),
        ("a.test", Route("b.test:444", "b.test:444", "b.test")),
        ("c.test", Route("main.test:1", "s.test", "s.test")),
        ("i.test", Route("[::2]:8448", "[::2]", "::2")),
        ("old.test", Route("host.test:3", "old.test", "old.test")),
        ("bad.test", Route("bad.test:8448", "bad.test", "bad.test")),
        ("fixed.test", Route("192.0.2.7:5", "fixed.test", "fixed.test")),
    ],
)
async def test_names_resolve_as_the_specification_says(server, route):
    world = World(WELL_KNOWN, SRV)
    discovery = Discovery(world, {"fixed.test": "192.0.2.7:5"}, world.query)
    assert [(await discovery.routes(server))[0] for _ in range(2)] == [route, route]
    assert world.fetches <= 1


async def test_a_failed_address_gives_way_to_the_next():
    world = World({}, SRV)
    discovery = Discovery(world, {}, world.query)
    discovery.report_failure("s.test", (await discovery.routes("s.test"))[0])
    assert (await discovery.routes("s.test"))[0].address == "spare.test:2"
