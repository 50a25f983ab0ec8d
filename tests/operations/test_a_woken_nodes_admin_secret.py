"""A node that has missed a removal takes up its reserve key while an admin request waits."""

from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from cairn.api.admin import auth
from cairn.protocol.errors import MatrixError, forbidden
from cairn.runtime.errors import Unavailable


async def test_the_old_secret_is_refused_once_the_node_is_back(monkeypatch):
    secrets = ["old"]

    async def read(spans):
        if secrets == ["old"]:
            secrets.append("new")
            raise Unavailable("The others refuse this node's old key")
        return [[]]

    access = SimpleNamespace(
        home=SimpleNamespace(admin_secret=lambda: secrets[-1]),
        charter=SimpleNamespace(is_local=False, roster=SimpleNamespace(nodes="abc")),
        log=SimpleNamespace(read=read),
    )
    front = SimpleNamespace(service=lambda _: SimpleNamespace(access=access))
    monkeypatch.setattr(auth, "access_token", lambda request: request.token)
    monkeypatch.setattr(auth, "authenticate", AsyncMock(side_effect=forbidden("No such token")))
    with pytest.raises(MatrixError, match="No such token"):
        await auth.for_admins(SimpleNamespace(front=front, token="old"))
    assert await auth.for_admins(SimpleNamespace(front=front, token="new")) is None
