"""What `morning` adds to `everyday`: who has which habit, and the gateway of their pushers."""

import enum
import random
from collections.abc import Callable

import orjson

from sim.clients import Client
from sim.wire.client import Response
from sim.wire.server import HttpServer, Request
from sim.workloads.spec import Site, Spec
from sim.workloads.witness import Witness

RUSH_AFTER_SHARE = 1 / 3
"""Of a timed stage."""


class Habit(enum.Enum):
    """The value is the share of members, or of devices, that have it."""

    PUSHER = 1 / 4
    SLIDING_SYNC = 1 / 3
    FIRST_SYNC = 1 / 10

    def is_of(self, party: int, spec: Spec) -> bool:
        """Drawn, because every nth party would fall on the same few nodes and load processes."""
        if spec.workload != "morning":
            return False
        return random.Random(f"{self.name} {spec.seed} {party}").random() < self.value


class Gateway:
    """Each load process has one, for its own members. A pusher's key is its user's ID."""

    def __init__(self, site: Site, cell: int, witness: Callable[[], Witness]) -> None:
        self._address = site.gateways[cell]
        self._witness = witness
        port = int(self._address.rpartition(":")[2])
        self.listener = HttpServer(self._answer, site.bind, port, site.identity.server_context())

    async def subscribe(self, client: Client) -> None:
        names = dict.fromkeys(("app_id", "app_display_name", "device_display_name"), "morning")
        data = {"url": f"https://{self._address}/_matrix/push/v1/notify"}
        pusher = {**names, "pushkey": client.user_id, "kind": "http", "lang": "en", "data": data}
        await client.call("POST", "pushers", "set", body=pusher)

    async def _answer(self, request: Request) -> Response:
        notification = orjson.loads(request.body)["notification"]
        for device in notification["devices"]:
            self._witness().gateway_got(device["pushkey"], notification)
        return Response(200, b'{"rejected":[]}')
