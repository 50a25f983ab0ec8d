"""A name server and HTTPS servers on loopback, for tests of what Cairn dials."""

import asyncio
from contextlib import AsyncExitStack

import dns.asyncresolver
import dns.message
import dns.rdatatype
import dns.rrset
from aiohttp import web

from cairn.federation.client import FederationClient
from cairn.federation.discovery import Discovery
from cairn.federation.resolver import Resolver
from cairn.federation.settings import FederationSettings
from cairn.federation.web import WebClient
from cairn.protocol.signing import SigningKey


class NameServer(asyncio.DatagramProtocol):
    """Answers from `records`, and never for a name under `broken.test`."""

    def __init__(self):
        self.records, self.ignored = {}, set()

    def connection_made(self, transport):
        self.transport = transport

    def datagram_received(self, data, address):
        query = dns.message.from_wire(data)
        question, reply = query.question[0], dns.message.make_response(query)
        name, kind = question.name.to_text(True), dns.rdatatype.to_text(question.rdtype)
        if name.endswith("broken.test"):
            self.ignored.add(name)
            return
        if values := self.records.get((name, kind)):
            reply.answer.append(dns.rrset.from_text_list(question.name, 60, "IN", kind, values))
        self.transport.sendto(reply.to_wire(), address)


class Network(AsyncExitStack):
    """Only 127.0.0.1 may be dialled."""

    def __init__(self, authority, folder):
        super().__init__()
        self.authority, self.folder, self.names = authority, folder, NameServer()
        self.key = SigningKey.generate("home.test")

    async def __aenter__(self):
        loop = asyncio.get_running_loop()
        transport, _ = await loop.create_datagram_endpoint(lambda: self.names, ("127.0.0.1", 0))
        self.callback(transport.close)
        servers = dns.asyncresolver.Resolver(configure=False)
        servers.port, servers.nameservers = transport.get_extra_info("sockname")[1], ["127.0.0.1"]
        resolver = Resolver(servers, self.folder / "hosts")
        ca = str(self.authority.certificate)
        self.web = WebClient(FederationSettings("127.0.0.1/32", extra_ca=ca), resolver)
        self.push_async_callback(self.web.close)
        self.discovery = Discovery(self.web, {}, resolver.services)
        self.client = FederationClient(lambda: self.key, self.web, self.discovery)
        return self

    async def serve(self, host, answer, certified=None, address="127.0.0.1"):
        """Returns `host:port`."""
        runner = web.ServerRunner(web.Server(answer), shutdown_timeout=0.1)
        await runner.setup()
        self.push_async_callback(runner.cleanup)
        tls = self.authority.issue(certified or host).server_context()
        await web.TCPSite(runner, address, 0, ssl_context=tls).start()
        self.names.records[host, "A"] = [address]
        return f"{host}:{runner.addresses[0][1]}"
