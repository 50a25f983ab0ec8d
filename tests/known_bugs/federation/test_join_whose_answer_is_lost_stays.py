"""The room's server takes a join, its answer is lost, and it is never told that the join failed.

In the control the answer comes, and the join fails for a missing key.
"""

from sim.wire.client import Response
from tests.federation.conftest import new_user, peers  # noqa: F401
from tests.federation.dead_servers import OldRoom
from tests.federation.test_unfinished_joins import Host, leave_has_had_its_turn
from tests.known_bugs.rigs.basics import need
from tests.known_bugs.rigs.marks import CONTROL, known_bug, verdict
from tests.rigs.waiting import eventually


@known_bug("half-joined")
async def test_join_whose_answer_is_lost_stays(cairn, peers, new_user):  # noqa: F811
    old, alice = await OldRoom.hosted(peers, is_founder_gone=True), await new_user(cairn)
    host, alice.patience_seconds = Host(old, alice.user_id), 0
    listener = peers._listeners[old.host.name]
    usual = listener.handler

    async def lose_the_answer(request):
        answer = await usual(request)
        return Response(504, b"{}") if "/send_join/" in request.path and not CONTROL else answer

    listener.handler = lose_the_answer
    need((await old.join(alice)).status == 502, "a failed join")
    await leave_has_had_its_turn(peers, alice)
    if host.asked:
        await eventually(lambda: host.membership == "leave")
    verdict("leave", host.membership, host.membership == "leave")
