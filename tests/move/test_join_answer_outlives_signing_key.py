"""Another server reads the answer to its join only after a cutover."""

import asyncio
import json
import os
from types import SimpleNamespace

from cairn.api.gate import SIGNING_GRACE_S
from sim.matrix.events import Event
from sim.matrix.signing import canonical
from tests.federation.hosted import peers_of
from tests.known_bugs.steps import begin, pair
from tests.rigs.basics import b64, need, parallel, q
from tests.rigs.members import Member


async def test_the_answer_is_whole(world):
    old, new = pair(world, {}, "4GB")
    room = (ann := Member(old)).room()
    parallel(lambda n: ann.put_state(room, "x", {"v": b64(os.urandom(30_000))}, str(n)), range(500))
    old.must("move", "start", "--to", new.data)
    with peers_of(old) as peers:
        peer = await peers.add_server()
        offer = (await peers.link(peer).read("make_join", room, peer.user("bob"), ver="11")).ok()
        fields = {k: v for k, v in offer["event"].items() if k not in ("origin", "unsigned")}
        join = Event.sign(fields, 11, peer.signer)
        path, body = f"/_matrix/federation/v2/send_join/{q(room)}/{q(join.id)}", canonical(join.pdu)
        signed = {"Authorization": peer.signer.authorization("PUT", path, old.server_name, body)}
        link = begin(world, SimpleNamespace(address=old.address, headers=signed), "PUT", path, body)
        reply = await asyncio.to_thread(link.getresponse)
        need(reply.status == 200, "the join")
        await asyncio.to_thread(old.must, "move", "cutover", "--force")
        await asyncio.sleep(SIGNING_GRACE_S + 5)  # A machine that is slower only tests less.
        state = json.loads(await asyncio.to_thread(reply.read))["state"]
    assert {pdu["state_key"] for pdu in state if pdu["type"] == "x"} == set(map(str, range(500)))
    assert all(old.server_name in pdu["signatures"] for pdu in state)
