"""Anyone may ask to add any address, and those tickets share a bounded number of places."""

from functools import cache
from types import SimpleNamespace
from unittest.mock import AsyncMock

from cairn.accounts.tickets import MAX_TICKETS, Purpose
from cairn.federation.signer import Signer
from cairn.protocol.signing import SigningKey
from cairn.services.signon import validation
from cairn.services.signon.mail import Mailer
from tests.rigs.local import LocalCluster

SETTINGS = {
    "limits": {"rate": False},
    "email": {"smtp": "smtp://127.0.0.1:9", "sender": "cairn@cairn.test"},
    "client": {"base_url": "https://cairn.test"},
}


def front_of(local):
    """It sends no mail."""
    mailer = SimpleNamespace(send=AsyncMock())
    fakes = {Mailer: mailer, Signer: SimpleNamespace(key=SigningKey.generate("cairn.test"))}
    front = SimpleNamespace(
        cluster=local.cluster, settings=local.settings, server_name="cairn.test"
    )
    front.service = cache(lambda factory: fakes.get(factory) or factory(front))
    return front


async def test_one_network_replaces_only_its_own_links(tmp_path, monkeypatch):
    monkeypatch.setattr(validation, "ADDRESS_GROUPS", 1)
    async with LocalCluster(tmp_path, settings=SETTINGS) as local:
        front = front_of(local)

        async def ask(address, peer):
            await validation.send_link(front, Purpose.ADD_ADDRESS, address, "secret", 1, peer)
            return front.service(Mailer).send.call_args.args[2].split("token=")[1].split()[0]

        link = await ask("ada@x.test", "192.0.2.1")
        for number in range(MAX_TICKETS + 1):
            await ask(f"{number}@y.test", f"2001:db8:1:{number}::1")
        assert (await validation.open_link(front, link))[1] == "ada@x.test"


async def test_an_addresss_group_depends_on_the_servers_key(tmp_path):
    async def groups(front):
        addresses = (f"{number}@y.test" for number in range(20))
        return [await validation._holder(front, Purpose.ADD_ADDRESS, each) for each in addresses]

    async with LocalCluster(tmp_path, settings=SETTINGS) as local:
        front = front_of(local)
        assert await groups(front) == await groups(front) != await groups(front_of(local))
