"""Eight sliding syncs with bodies of 1 MiB wait for news. Another member's has 11 kB."""

import itertools

from tests.known_bugs.steps import begin
from tests.moderation.moderating import newcomer
from tests.rigs.basics import q, until

SLIDING = "/_matrix/client/unstable/org.matrix.simplified_msc3575/sync"


def test_an_idle_server_answers_it(world):
    home = world.cairn()
    world.start()
    reader, *idlers = (newcomer(home) for _ in range(5))
    for idler, wish in itertools.product(idlers, (b'{"conn_id":"a"}', b'{"conn_id":"b"}')):
        path = f"{SLIDING}?timeout=300000&pos={q(idler.ok('POST', SLIDING, wish)['pos'])}"
        begin(world, idler, "POST", path, wish.ljust(1 << 20))
    assert not until(
        lambda: reader.once("POST", SLIDING, b"{}".ljust(11_000), timeout=10)[0] != 200, 10
    )
