"""A request that is open while its device refreshes twice, so that its token is forgotten."""

from types import SimpleNamespace

import pytest

from cairn.accounts.refreshing import refreshed_device
from cairn.accounts.sessions import Device, Renewal
from cairn.protocol.errors import MatrixError
from cairn.services.accounts.authenticator import Authenticator, Requester, Session


@pytest.mark.parametrize(
    ("devices", "is_soft"),
    [
        ({"PHONE": Device(b"third", None, 0, "", Renewal(b"r", 1, b"", [b"second"]))}, True),
        ({"PHONE": Device(b"signed in anew", None, 0, "", Renewal(b"r", 1))}, False),
        ({}, False),
    ],
)
async def test_only_a_session_that_has_ended_gets_a_hard_logout(devices, is_soft):
    async def call(operation, *_):
        return None if operation is refreshed_device else devices

    feeds = SimpleNamespace(open=lambda *_: SimpleNamespace(is_current=lambda _: True))
    authenticator = Authenticator(SimpleNamespace(feeds=feeds, cluster=SimpleNamespace(call=call)))
    with pytest.raises(MatrixError) as refusal:
        await authenticator.confirm(Session(Requester("@ada:a.test", "PHONE"), 0, 1, b"first"))
    assert refusal.value.extra == {"soft_logout": is_soft}
