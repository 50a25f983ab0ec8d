"""A host may have signed its address, and then refuses any other spelling."""

import pytest
from aiohttp import web

from cairn.federation.errors import Unreachable
from tests.federation.network import Network


@pytest.fixture
async def host(authority, tmp_path):
    async def answer(request):
        if request.path == "/first":
            return web.Response(status=302, headers={"Location": request.headers["X-Send-On"]})
        return web.Response(text=request.raw_path)

    async with Network(authority, tmp_path) as network:
        yield network.web, await network.serve("a.test", answer)


SPELLINGS = [
    ("/a%2Fb/%7e?type=image%2Fpng&at=12%3A00&sig=a%2b+b%3D", None),
    ("/a b/é?c d=é#part", "/a%20b/%C3%A9?c%20d=%C3%A9"),
]


@pytest.mark.parametrize(("written", "asked"), SPELLINGS)
async def test_a_link_and_a_redirect_keep_their_spelling(host, written, asked):
    client, name = host
    direct = await client.fetch("GET", f"https://{name.upper()}{written}")
    assert direct.body.decode() == (asked or written)
    for location in (written, f"https://{name}{written}"):
        async with client.stream(
            "GET", f"https://{name}/first", headers={"X-Send-On": location}, follow_redirects=True
        ) as response:
            assert await response.text() == (asked or written)


async def test_a_link_adds_no_header(host):
    client, name = host
    answer = await client.fetch("GET", f"https://{name}/a\x00 HTTP/1.1\r\nX-Send-On: /b")
    assert answer.body.startswith(b"/a%00%20HTTP/1.1")
    for odd in ("", "/a", "https://", "https://a.test:port/", "https://[/"):
        with pytest.raises(Unreachable):
            await client.fetch("GET", odd)
