"""A signed transaction has an EDU of over 1 MiB that is nested 300 deep, with spaces.
The control sends canonical JSON.
"""

import asyncio
import json

from sim.matrix.signing import canonical
from tests.federation.hosted import peers_of
from tests.rigs.known_bugs import CONTROL, known_bug, verdict
from tests.rigs.web import call


@known_bug("deep-unsorted-edu-blocks-peer")
async def test_the_transaction_is_taken(cairn):
    with peers_of(cairn) as peers:
        peer, path = await peers.add_server(), "/_matrix/federation/v1/send/1"
        deep = b'%b"%b"%b' % (b"[" * 300, b"x" * 1_100_000, b"]" * 300)
        edu = {"edu_type": "org.example", "content": {"value": "DEEP"}}
        body = {"origin": peer.name, "origin_server_ts": 1, "pdus": [], "edus": [edu]}
        signed = canonical(body).replace(b'"DEEP"', deep)
        header = peer.signer.authorization("PUT", path, cairn.server_name, signed)
        sent = signed if CONTROL else json.dumps(body).encode().replace(b'"DEEP"', deep)
        got = await asyncio.to_thread(call, cairn.port, "PUT", path, sent, header)
    verdict(200, got, got[0] == 200)
