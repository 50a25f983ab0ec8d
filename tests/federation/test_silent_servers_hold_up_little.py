"""A server that never answers holds up neither other servers' files nor a space's other rooms."""

import asyncio
from unittest.mock import AsyncMock, MagicMock

import pytest

from cairn.accounts.media.files import Absent
from cairn.federation.errors import Unreachable
from cairn.runtime.parties import act_for
from cairn.services.media import library
from cairn.services.media.names import Medium
from cairn.services.rooms import spaces


@pytest.mark.parametrize(("silent", "asker"), [(1, "@ada"), (4, "@ada"), (40, "@bob")])
async def test_another_servers_file_is_fetched(monkeypatch, silent, asker):
    async def fetch(front, medium, wait_ms):
        if medium.server != "well.test":
            await answered.wait()
        return medium.server

    async def ask(number, server):
        act_for(member := asker if server == "well.test" else "@ada")
        await files.original(Medium(server, str(number), 0), 0, member)

    monkeypatch.setattr(library, "fetch", fetch)
    (front := MagicMock()).cluster.call = AsyncMock(return_value=(None, Absent.UNKNOWN))
    files, answered = library.Library(front), asyncio.Event()
    servers = [f"silent{n}.test" for n in range(silent)] * 100 + ["well.test"]
    *stuck, last = (asyncio.create_task(ask(n, server)) for n, server in enumerate(servers))
    done, _ = await asyncio.wait([last], timeout=10)
    answered.set()
    await asyncio.gather(*stuck, last)
    assert done


async def test_a_walk_asks_it_about_one_room(monkeypatch):
    client = MagicMock(call=AsyncMock(side_effect=Unreachable("silent.test", "No answer")))
    monkeypatch.setattr(spaces, "remote", lambda _: client)
    monkeypatch.setattr(spaces, "read_summary", AsyncMock(return_value=None))
    walk = spaces.Walk("@ada:cairn.test", "!space", 9, False)
    walk.stack = [spaces._Step(f"!{n}", ["silent.test"]) for n in range(8)]
    await walk.take(MagicMock(), 50)
    asked = [each.args[2].split("/")[4] for each in client.call.call_args_list]
    assert asked == ["hierarchy", "version"]


async def test_one_bad_answer_hides_none_of_a_servers_other_rooms(monkeypatch):
    async def call(server, method, uri, kind, timeout_s):
        asked.append(uri)
        if "/hierarchy/" in uri:
            raise Unreachable(server, "It took too long")

    asked = []
    monkeypatch.setattr(spaces, "remote", lambda _: MagicMock(call=call))
    monkeypatch.setattr(spaces, "read_summary", AsyncMock(return_value=None))
    walk = spaces.Walk("@ada:cairn.test", "!space", 9, False)
    walk.stack = [spaces._Step(f"!{n}", ["slow.test"]) for n in range(8)]
    await walk.take(MagicMock(), 50)
    assert sum("/hierarchy/" in uri for uri in asked) == 8
