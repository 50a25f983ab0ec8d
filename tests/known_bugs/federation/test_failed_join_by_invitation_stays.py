"""A join by invitation fails here after the room's server has taken it, and that server is never
told. In the control the room is public.
"""

from contextlib import suppress

from tests.federation.conftest import new_user, peers  # noqa: F401
from tests.federation.dead_servers import MEMBER, OldRoom
from tests.federation.test_unfinished_joins import Host
from tests.known_bugs.rigs.basics import need
from tests.known_bugs.rigs.marks import CONTROL, known_bug, verdict
from tests.rigs.waiting import eventually


@known_bug("half-joined")
async def test_failed_join_by_invitation_stays(cairn, peers, new_user):  # noqa: F811
    old, alice = await OldRoom.hosted(peers, is_founder_gone=True), await new_user(cairn)
    host, alice.patience_seconds = Host(old, alice.user_id), 0
    old.add(old.mod, "m.room.join_rules", {"join_rule": "public" if CONTROL else "invite"}, "")
    old.add(old.mod, MEMBER, {"membership": "invite"}, alice.user_id)
    need((await old.join(alice)).status == 502, "a failed join")
    with suppress(TimeoutError, AssertionError):
        await eventually(lambda: host.membership != "join", 5)
    verdict("not joined", host.membership, host.membership != "join")
