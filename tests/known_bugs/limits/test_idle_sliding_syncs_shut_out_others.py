"""Eight sliding syncs with bodies of 1 MiB wait for news. Another member's has 11 kB.
In the control, those that wait have under 8 KiB.
"""

import itertools

from tests.known_bugs.steps import begin
from tests.moderation.moderating import newcomer
from tests.rigs.basics import q, until
from tests.rigs.known_bugs import CONTROL, bug_if, known_bug

SLIDING = "/_matrix/client/unstable/org.matrix.simplified_msc3575/sync"


@known_bug("waiting-bodies-shut-out-others")
def test_an_idle_server_answers_it(world):
    home = world.cairn()
    world.start()
    reader, *idlers = (newcomer(home) for _ in range(5))
    for idler, wish in itertools.product(idlers, (b'{"conn_id":"a"}', b'{"conn_id":"b"}')):
        path = f"{SLIDING}?timeout=300000&pos={q(idler.ok('POST', SLIDING, wish)['pos'])}"
        begin(world, idler, "POST", path, wish.ljust(8000 if CONTROL else 1 << 20))
    bug_if(
        until(lambda: reader.once("POST", SLIDING, b"{}".ljust(11_000), timeout=10)[0] != 200, 10)
    )
