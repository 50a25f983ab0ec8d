"""A front's HTTP server, with made-up routes and no cluster behind it."""

import asyncio
import contextlib
import socket
import tempfile
from functools import partial
from pathlib import Path
from types import SimpleNamespace

from cairn.api.dispatch import dispatch
from cairn.api.router import Router
from cairn.api.serving import http_server
from cairn.cluster.client import Cluster
from cairn.cluster.front import Front
from cairn.cluster.settings import Settings
from cairn.net.http.connection import Connection
from cairn.net.http.forwarding import Forwarder, Receiver
from cairn.net.rpc.peers import Dialer, Server
from cairn.runtime.tasks import Tasks


def bare_front():
    return Front("bare", "a.test", Path(), Settings({}), Cluster("", 1, Dialer(None)))


def bare_server(routes=(), front=None):
    return http_server(front or bare_front(), partial(dispatch, Router(routes)))


@contextlib.asynccontextmanager
async def forwarding():
    """Gives a function that opens a port, from which every connection is forwarded to a server."""
    forwarder, dialer, tasks, closers = Forwarder(), Dialer(None), Tasks(), []
    dialer.handlers |= forwarder.handlers

    async def listen(listener, far, address):
        closers.append(server := Server())
        server.handlers |= Receiver(far.secure_connection).handlers
        await server.listen(address, None)
        link = await dialer.connect(address)

        class Passing(Connection):
            def data_received(self, data):
                forwarder.forward(self, data, link)

        accept = partial(Passing, SimpleNamespace(connections=set(), new_request=None))
        closers.append(await asyncio.get_running_loop().create_server(accept, sock=listener))

    def forward_to(far):
        listener = socket.create_server(("127.0.0.1", 0))
        port = listener.getsockname()[1]
        tasks.spawn(listen(listener, far, f"unix:{directory}/{port}"))
        return port

    with tempfile.TemporaryDirectory() as directory:
        yield forward_to
        tasks.cancel()
        for each in (dialer, *closers):
            each.close()
        while forwarder.streams:
            for stream in forwarder.streams.values():
                stream.transport.abort()
            await asyncio.sleep(0)
