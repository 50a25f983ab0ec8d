"""A signature is not refused for good because its subject's server is away."""

import pytest

from cairn.protocol.errors import MatrixError
from cairn.services.keys import uploads
from cairn.services.keys.queries import Found

SIGNED = {"@bob:far.test": {"key": {}}}


async def failures_when(monkeypatch, found):
    async def query_keys(*_):
        return found

    monkeypatch.setattr(uploads, "query_keys", query_keys)
    return await uploads.upload_signatures(None, "@ada:cairn.test", SIGNED)


async def test_a_server_that_gives_no_answer_means_try_again(monkeypatch):
    with pytest.raises(MatrixError) as refusal:
        await failures_when(monkeypatch, Found(failures={"far.test": {}}))
    assert refusal.value.status == 429


async def test_a_server_that_has_no_such_key_means_not_found(monkeypatch):
    failures = await failures_when(monkeypatch, Found())
    assert failures["@bob:far.test"]["key"]["errcode"] == "M_NOT_FOUND"
