from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from cairn.accounts.sessions import Sessions
from cairn.protocol.errors import MatrixError
from cairn.services.accounts.authenticator import Authenticator
from cairn.services.accounts.tokens import hash_token, new_token

ADA = "@ada:cairn.test"


class LapsingFeed:
    """Its lease always ends just after `follow` returns, as it can on a starved machine."""

    def __init__(self, token):
        self.sessions = Sessions(False, [(hash_token(token), "PHONE", 0, 0)])

    def open(self, topic, on_update, on_lost):
        self.on_update = on_update
        return self

    async def follow(self, keys):
        self.on_update(ADA, self.sessions, True)

    def is_current(self, key):
        return False


async def test_a_lease_that_lapses_during_a_look_up_does_not_sign_the_user_out():
    token = new_token(ADA)
    cluster = SimpleNamespace(call=AsyncMock(return_value=None))  # No token was refreshed.
    front = SimpleNamespace(feeds=LapsingFeed(token), server_name="cairn.test", cluster=cluster)
    authenticator = Authenticator(front)
    assert (await authenticator.look_up(token)).requester.device_id == "PHONE"
    assert authenticator.known(token) is None
    with pytest.raises(MatrixError, match="Unknown access token"):
        await authenticator.look_up(new_token(ADA))
