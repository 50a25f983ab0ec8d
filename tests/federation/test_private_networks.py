"""A private network that is opened for one purpose stays closed to the others."""

from functools import cache
from types import SimpleNamespace

import pytest
from aiohttp import web

from cairn.cluster.settings import Settings
from cairn.federation import outside
from cairn.federation.errors import Unreachable
from cairn.services.media.links import web_for_links
from cairn.services.push import gateway
from tests.federation.test_finding_servers import resolver_of

CLIENTS = {"federation": outside.web, "push": gateway.web, "media": web_for_links}


@pytest.mark.parametrize("opened", CLIENTS)
async def test_each_purpose_has_its_own_networks(tmp_path, opened):
    """The only address is this test's own listener, and there is no name server."""

    async def answer(request):
        visits.append(request.path)
        return web.Response()

    visits, runner = [], web.ServerRunner(web.Server(answer))
    await runner.setup()
    await web.TCPSite(runner, "127.0.0.1", 0).start()
    front = SimpleNamespace(settings=Settings({opened: {"allow_networks": "127.0.0.1/32"}}))
    front.service = cache(lambda factory: factory(front))
    outside.web(front).resolver = resolver_of(tmp_path, {"inside.test": "127.0.0.1"})
    try:
        for purpose, client in CLIENTS.items():
            fetch = client(front).fetch(
                "GET", f"http://inside.test:{runner.addresses[0][1]}/{purpose}"
            )
            if purpose == opened:
                await fetch
            else:
                with pytest.raises(Unreachable, match=f"{purpose}.allow_networks"):
                    await fetch
    finally:
        for client in CLIENTS.values():
            await client(front).close()
        await runner.cleanup()
    assert visits == [f"/{opened}"]
