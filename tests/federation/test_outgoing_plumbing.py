"""What Cairn makes of its machine's name servers, of failed requests, and of odd answers."""

import asyncio
import json
from types import SimpleNamespace

import dns.asyncresolver
import msgspec
import pytest
from aiohttp import web

from cairn.federation import resolver
from cairn.federation.errors import Unreachable
from cairn.services.keys import peers
from cairn.services.keys.claims import claim
from cairn.services.keys.queries import query_keys
from cairn.services.rooms import spaces
from tests.federation.network import Network


@pytest.fixture
async def network(authority, tmp_path):
    async with Network(authority, tmp_path) as network:
        yield network


async def answer_with_own_address(self, name, kind, **_):
    return [SimpleNamespace(address=each) for each in self.nameservers if kind == "A"]


async def test_a_new_name_server_is_asked_at_once(tmp_path, monkeypatch):
    monkeypatch.setattr(dns.asyncresolver.Resolver, "resolve", answer_with_own_address)
    monkeypatch.setattr(resolver, "RESOLV_CONF", file := tmp_path / "resolv.conf", raising=False)
    names = resolver.Resolver(hosts_file=tmp_path / "hosts")
    for host, server in ("a.test", "127.0.0.2"), ("b.test", "127.0.0.3"):
        file.write_text(f"nameserver {server}\n")
        assert await names.addresses(host) == [server]


@pytest.mark.parametrize(
    ("text", "server", "complaints"),
    [
        (b"# R\xe9seau\nnameserver 127.0.0.2\n", "127.0.0.2", 0),
        (b"nameserver 127.0.0.2\r\nnameserver 127.0.0.3, 127.0.0.4\r\n", "127.0.0.2", 1),
        (b"nameserver dns.test\nsearch a..test\nnameserver 127.0.0.2", "127.0.0.2", 2),
        (b"search a.test\n", "127.0.0.1", 0),
        (None, "127.0.0.1", 0),
    ],
)
async def test_an_odd_line_is_passed_over(tmp_path, monkeypatch, caplog, text, server, complaints):
    monkeypatch.setattr(dns.asyncresolver.Resolver, "resolve", answer_with_own_address)
    monkeypatch.setattr(resolver, "RESOLV_CONF", file := tmp_path / "resolv.conf")
    if text is not None:
        file.write_bytes(text)
    names = resolver.Resolver(hosts_file=tmp_path / "hosts")
    assert [await names.addresses(host) for host in ("a.test", "b.test")] == [[server]] * 2
    assert caplog.text.count(str(file)) == complaints


async def test_one_odd_child_hides_no_other_room_of_a_space(network, monkeypatch):
    def room(room_id):
        facts = {"num_joined_members": 1, "world_readable": True, "guest_can_join": False}
        return {"room_id": room_id, **facts}

    async def answer(request):
        children = [room("!odd") | {"name": 7}, None, room("!sound")]
        space = {"room": room("!space"), "children": children, "inaccessible_children": None}
        return web.json_response(space)

    step = spaces._Step("!space", [await network.serve("a.test", answer)])
    monkeypatch.setattr(spaces, "remote", lambda front: network.client)
    found = await spaces._ask_peers(SimpleNamespace(server_name="home.test"), step, False, set())
    assert [child.room_id for child in found.children] == ["!sound"]


async def test_an_error_does_not_quote_the_query(network):
    async def echo(reader, writer):
        writer.write(await reader.readuntil(b"\r\n\r\n"))
        writer.close()

    async with await asyncio.start_server(echo, "127.0.0.1") as server:
        url = f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}/notify"
        with pytest.raises(Unreachable) as failure:
            await network.web.fetch("GET", url + "?auth=SECRET")
    assert url in failure.value.message and "SECRET" not in failure.value.message


@pytest.mark.parametrize("odd", [{"D": {"k": "\ud83d"}}, {"D": {"k": float("nan")}}, {"D": 1}, []])
async def test_one_users_odd_keys_hide_nobody_elses(network, monkeypatch, odd):
    async def answer(request):
        users = {f"@odd:{server}": odd, **sound}
        return web.Response(text=json.dumps({"device_keys": users, "one_time_keys": users}))

    server = await network.serve("a.test", answer)
    sound = {f"@friend:{server}": {"D": {"k": "v"}}}
    monkeypatch.setattr(peers, "remote", lambda front: network.client)
    front = SimpleNamespace(
        server_name="home.test", is_local=None, cluster=SimpleNamespace(by_shard=dict)
    )
    users = [f"@odd:{server}", *sound]
    found = await query_keys(front, "@ada:home.test", {user: [] for user in users}, 30_000)
    assert (as_sent(found.device_keys), found.failures) == ({users[0]: {}, **sound}, {})
    claimed = await claim(front, {user: {"D": "k"} for user in users}, 30_000)
    assert as_sent(claimed) == {"one_time_keys": sound, "failures": {}}


def as_sent(reply):
    return json.loads(msgspec.json.encode(reply))


async def test_answers_about_keys_are_held_as_text_and_within_a_partys_share(network, monkeypatch):
    async def answer(request):
        [user_id] = (await request.json())["device_keys"]
        return web.json_response({"device_keys": {user_id: {"D": {"padding": [{}] * 10_000}}}})

    users = [f"@a:{await network.serve(name, answer)}" for name in ("a.test", "b.test")]
    monkeypatch.setattr(peers, "remote", lambda front: network.client)
    front = SimpleNamespace(
        server_name="home.test", is_local=None, cluster=SimpleNamespace(by_shard=dict)
    )
    wanted = {user: [] for user in users}
    found = await query_keys(front, "@ada:home.test", wanted, 30_000)
    assert [type(found.device_keys[user]) for user in users] == [msgspec.Raw] * 2
    monkeypatch.setattr(peers.ANSWERS, "owner_bytes", 60_000)
    found = await query_keys(front, "@ada:home.test", wanted, 30_000)
    assert (len(found.device_keys), len(found.failures), peers.ANSWERS.used_bytes) == (1, 1, 0)
