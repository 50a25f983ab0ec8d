"""A transaction's part may have any size and any number of values, and need not be canonical."""

import asyncio
import json
from random import Random

import pytest

from cairn.federation.receive.front import large_json
from sim.matrix.signing import canonical
from tests.rigs.web import call

LETTERS = ' ,:"\\[]{}\n\x01aZé\uffff\U0001f600'


def random_text(chance, levels):
    """Of a value, with spaces, escapes and repeated names."""

    def word():
        letters = chance.choices(LETTERS, k=chance.choice([0, 1, 1, 2, 30]))
        return json.dumps("".join(letters), ensure_ascii=chance.random() < 0.5)

    kind, space = chance.choice("sn[{[{" if levels else "sn"), " " * chance.choice([0, 0, 1, 40])
    if kind in "sn":
        return space + (word() if kind == "s" else chance.choice(["1", "1.5", "null"])) + space
    items = [random_text(chance, levels - 1) for _ in range(chance.randrange(6))]
    if kind == "[":
        return f"{space}[{space}{','.join(items)}]"
    return f"{{{','.join(f'{space}{word()}{space}:{each}' for each in items)}{space}}}{space}"


@pytest.mark.parametrize("run_bytes", [1, 7, 50, 400])
async def test_the_form_is_that_of_the_text_parsed_whole(monkeypatch, run_bytes):
    monkeypatch.setattr(large_json, "RUN_BYTES", run_bytes)
    for seed in range(100):
        text = random_text(Random(seed), 4).encode()
        assert await large_json.canonical_of_large(text) == canonical(json.loads(text)), seed


@pytest.mark.parametrize(("signed_at", "status"), [(1, 200), (2, 401)])
async def test_the_signature_of_a_huge_unsorted_edu_is_checked(cairn, peers, signed_at, status):
    peer, path = await peers.add_server(), "/_matrix/federation/v1/send/1"
    edu = {"edu_type": "org.example", "content": {"values": ["ten letter"] * 110_000}}
    body = {"origin": peer.name, "origin_server_ts": 1, "pdus": [], "edus": [edu]}
    signed = canonical(body | {"origin_server_ts": signed_at})
    header = peer.signer.authorization("PUT", path, cairn.server_name, signed)
    got = await asyncio.to_thread(call, cairn.port, "PUT", path, json.dumps(body).encode(), header)
    assert got[0] == status


@pytest.mark.parametrize(
    ("opening", "closing"), [("[0, ", ", 1 ]"), ('{"z": 0, "m": ', ', "a": 1}')]
)
async def test_commas_are_told_apart_at_any_depth(monkeypatch, opening, closing):
    monkeypatch.setattr(large_json, "RUN_BYTES", 50)
    text = f"{opening * 700}[]{closing * 700}".encode()
    whole = json.dumps(json.loads(text), sort_keys=True, separators=(",", ":")).encode()
    assert await large_json.canonical_of_large(text) == whole


async def test_a_huge_unsorted_edu_may_be_deep(cairn, peers):
    peer, path = await peers.add_server(), "/_matrix/federation/v1/send/1"
    deep = b'%b"%b"%b' % (b"[" * 300, b"x" * 1_100_000, b"]" * 300)
    edu = {"edu_type": "org.example", "content": {"value": "DEEP"}}
    body = {"origin": peer.name, "origin_server_ts": 1, "pdus": [], "edus": [edu]}
    signed, sent = (
        text.replace(b'"DEEP"', deep) for text in (canonical(body), json.dumps(body).encode())
    )
    header = peer.signer.authorization("PUT", path, cairn.server_name, signed)
    got = await asyncio.to_thread(call, cairn.port, "PUT", path, sent, header)
    assert got[0] == 200
