"""A signed transaction has an EDU of over 1 MiB and 100,000 values, whose keys are not sorted.
The control sends canonical JSON.
"""

import asyncio
import json

from sim.matrix.signing import canonical
from tests.federation.hosted import peers_of
from tests.rigs.known_bugs import CONTROL, known_bug, verdict
from tests.rigs.web import call


@known_bug("huge-unsorted-edu-blocks-peer")
async def test_the_transaction_is_taken(cairn):
    with peers_of(cairn) as peers:
        peer, path = await peers.add_server(), "/_matrix/federation/v1/send/1"
        edu = {"edu_type": "org.example", "content": {"values": ["ten letter"] * 110_000}}
        body = {"origin": peer.name, "origin_server_ts": 1, "pdus": [], "edus": [edu]}
        header = peer.signer.authorization("PUT", path, cairn.server_name, canonical(body))
        sent = canonical(body) if CONTROL else json.dumps(body).encode()
        got = await asyncio.to_thread(call, cairn.port, "PUT", path, sent, header)
    verdict(200, got, got[0] == 200)
