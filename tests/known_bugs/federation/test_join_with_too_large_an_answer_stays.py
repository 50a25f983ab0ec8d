"""The answer to a join is too large for the budget even to be read. The room's server has taken
the join, and is never told. In the control the budget is large.
"""

from contextlib import suppress

from sim.clients import Client
from sim.remote.federation import Federation
from sim.target import Target
from tests.federation.test_unfinished_joins import Host, large_room
from tests.known_bugs.rigs.basics import need
from tests.known_bugs.rigs.marks import CONTROL, bug_unless, known_bug
from tests.rigs.waiting import eventually


@known_bug("half-joined")
async def test_join_with_too_large_an_answer_stays(start_cairn):
    server = start_cairn(budget="10GB" if CONTROL else "20MB")
    ada = await Client(Target.of(server)).register("ada")
    ada.patience_seconds = 0
    with Federation(server.authority.issue(), Target.of(server)) as peers:
        old = await large_room(peers, 400)
        host, status = Host(old, ada.user_id), (await old.join(ada)).status
        need(status == (200 if CONTROL else 429), f"the join gave {status}")
        expected = "join" if CONTROL else "leave"
        with suppress(TimeoutError):
            await eventually(lambda: host.membership == expected, 5)
        bug_unless(host.membership == expected)
