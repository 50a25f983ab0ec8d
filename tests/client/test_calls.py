"""Credentials for a real TURN relay, and the address of the service for group calls."""

import asyncio
import os
import shutil
import socket
import subprocess
import sys

import pytest
from aioice import stun, turn
from msgspec import ValidationError

from cairn.api.client.calls import CallSettings, TurnSettings
from cairn.cluster.settings import Settings
from sim.servers.ports import free_port
from tests.accounts.members import Device, register
from tests.rigs.waiting import eventually

SECRET, LIVEKIT = "a secret with ünicode", "https://calls.test/jwt"
TURN, TRANSPORTS = "/_matrix/client/v3/voip/turnServer", "/_matrix/client/v1/rtc/transports"


@pytest.fixture
async def coturn(tmp_path):
    program = shutil.which("turnserver", path=f"{sys.prefix}/bin:{os.environ['PATH']}")
    port = free_port()
    options = f"-n -L 127.0.0.1 -E 127.0.0.1 -p {port} -m 1 -r relay.test -l stdout"
    options += " --use-auth-secret --no-cli --no-tls --no-dtls --db turn.db --pidfile turn.pid"
    command = [program, *options.split(), f"--static-auth-secret={SECRET}"]

    def is_listening():
        with socket.socket() as probe:
            return not probe.connect_ex(("127.0.0.1", port))

    with subprocess.Popen(command, cwd=tmp_path) as process:
        try:
            await eventually(is_listening)
            yield port
        finally:
            process.kill()


async def is_relayed(port, given):
    login = given["username"], given["password"]
    try:
        relay, _ = await turn.create_turn_endpoint(
            asyncio.DatagramProtocol, ("127.0.0.1", port), *login, transport="tcp"
        )
    except stun.TransactionFailed as failure:
        if failure.response.attributes["ERROR-CODE"][0] != 401:
            raise
        return False
    relay.close()
    return True


async def test_every_node_gives_credentials_that_coturn_takes(start_cairn, coturn):
    uri = f"turn:127.0.0.1:{coturn}?transport=tcp"
    settings = {"turn.uris": uri, "turn.secret": SECRET, "calls.livekit_service_url": LIVEKIT}
    settings["client.base_url"] = "https://chat.test"
    server = await asyncio.to_thread(start_cairn, nodes=2, settings=settings)
    ada = register(server)
    for node in server.status()["nodes"]:
        ada.url = node["client_url"]
        given = ada.ok("GET", TURN)
        assert (given["uris"], given["ttl"]) == ([uri], 86_400)
        assert await is_relayed(coturn, given)
    assert not await is_relayed(coturn, given | {"username": "9" + given["username"]})

    anyone, offered = (
        Device(server.client_url),
        [{"type": "livekit", "livekit_service_url": LIVEKIT}],
    )
    assert ada.ok("GET", TRANSPORTS) == {"rtc_transports": offered}
    assert anyone.ok("GET", "/.well-known/matrix/client")["org.matrix.msc4143.rtc_foci"] == offered
    assert anyone.ok("GET", "/_matrix/client/versions")["unstable_features"][
        "org.matrix.msc4143.stable"
    ]


async def test_credentials_expire(start_cairn, coturn):
    settings = {"turn.uris": "turn:relay.test", "turn.secret": SECRET, "turn.lifetime": "1s"}
    given = register(await asyncio.to_thread(start_cairn, settings=settings)).ok("GET", TURN)

    async def is_refused():
        return not await is_relayed(coturn, given)

    await eventually(is_refused)


def test_nothing_is_offered_by_default(cairn):
    ada = register(cairn)
    assert ada.ok("GET", TURN) == {}
    assert ada.request("GET", TRANSPORTS).status_code == 404
    assert (
        "org.matrix.msc4143.stable"
        not in ada.ok("GET", "/_matrix/client/versions")["unstable_features"]
    )


@pytest.mark.parametrize(
    ("section", "table", "advice"),
    [
        (TurnSettings, {"uris": ["turn:relay.test"]}, "both"),
        (TurnSettings, {"secret": "s"}, "both"),
        (TurnSettings, {"uris": ["turn://relay.test"], "secret": "s"}, "turn:HOST"),
        (TurnSettings, {"uris": ["relay.test:3478"], "secret": "s"}, "turn:HOST"),
        (CallSettings, {"livekit_service_url": "wss://calls.test"}, "lk-jwt-service"),
    ],
)
def test_a_mistake_is_named(section, table, advice):
    with pytest.raises(ValidationError, match=advice):
        Settings({section.table: table}).of(section)
