"""Trying an old copy of a cluster's secrets on every port of the test's own cluster."""

import asyncio
import dataclasses
import http.client
import socket
from contextlib import closing

import pytest

from cairn.cluster.deployment.access import Access
from cairn.cluster.deployment.certificates import issue
from cairn.cluster.directory import ROTATIONS_KEY
from cairn.net.rpc.connection import NOTHING
from cairn.net.rpc.peers import Dialer, split_address
from cairn.node.etcd.control import Control
from cairn.node.etcd.standing import standing
from cairn.protocol.errors import MatrixError
from cairn.runtime.errors import Unavailable
from cairn.runtime.retrying import persist
from cairn.services.sync.homes import host_address


def believing(old, present, *hosts):
    """Its holder need not check the nodes, so it is their check of the holder that is tested."""
    own, theirs = (issue(h, *hosts, roster=h.read_charter().roster) for h in (old, present))
    return dataclasses.replace(own, authority=theirs.authority)


async def is_answered(connection):
    with pytest.raises((MatrixError, Unavailable)) as refusal:
        await connection.call("greeting", NOTHING)
    return refusal.type is MatrixError


async def takes_calls(address, credentials):
    with closing(Dialer(credentials.context(is_server=False))) as dialer:
        try:
            return await is_answered(await dialer.connect(address))
        except Unavailable:
            return False


def takes_peer(address, credentials):
    try:
        with (
            socket.create_connection(split_address(address), 30) as link,
            credentials.context(is_server=False).wrap_socket(link) as secured,
        ):
            secured.sendall(b"GET /version HTTP/1.0\r\n\r\n")
            return b" 200 " in secured.recv(100)
    except OSError:
        return False


def admin_status(node, secret):
    with closing(http.client.HTTPConnection(node.host, node.port, timeout=90)) as link:
        link.request("GET", "/_synapse/admin/v2/users", None, {"Authorization": f"Bearer {secret}"})
        return link.getresponse().status


async def assert_shut_out(old, present):
    """Each port is also tried with the present secrets, so that no refusal is an accident."""
    access = Access(present)
    member, outsider = believing(present, present), believing(old, present)
    for node in access.charter.roster.nodes:
        workers = [node.worker_address(0)] if node.is_storage else []
        if node.is_storage and access.charter.has_etcd:
            workers.append(node.ledger_address)
        for address in (node.address(), host_address(node, 0), *workers):
            assert await takes_calls(address, member), address
            assert not await takes_calls(address, outsider), address
        for home, status in ((present, 200), (old, 401)):
            assert await asyncio.to_thread(admin_status, node, home.admin_secret()) == status
        if not (node.is_storage and access.charter.has_etcd):
            continue
        inside, outside = (Control(node.log_address, lambda c=c: c) for c in (member, outsider))
        assert await persist(lambda inside=inside: inside.read(ROTATIONS_KEY), 0.1, 60)
        with pytest.raises(Unavailable):
            await outside.read(ROTATIONS_KEY)
        await inside.close()
        await outside.close()
        generation = (await access.dialer.call(node.address(), standing)).generation
        for home in (present, old):
            peer = believing(home, present, f"g{generation.name}.cairn.invalid")
            assert takes_peer(node.log_peer_address, peer) == (home is present)
    await access.close()
