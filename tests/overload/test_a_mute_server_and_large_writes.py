"""Eight key queries with bodies of 1 MiB wait for servers that never answer. Another member sends
a message of 9 kB.
"""

import json
import select
import threading

from tests.known_bugs.steps import begin
from tests.moderation.moderating import newcomer
from tests.rigs.basics import need, q
from tests.rigs.members import text
from tests.rigs.web import JSON, V3, Listener


class Mute(Listener):
    def __init__(self, world):
        self.is_asked, self.is_over = threading.Event(), threading.Event()
        super().__init__(world)
        world.cleanups.callback(self.is_over.set)

    def respond(self, request):
        self.is_asked.set()
        self.is_over.wait(120)
        return 200, b"{}", JSON


def test_the_message_is_taken_while_they_wait(world):
    home = world.cairn()
    world.start()
    writer, *askers = (newcomer(home) for _ in range(5))
    room, servers = writer.room(), [Mute(world) for _ in range(8)]
    queries = []
    for asker, server in zip(askers * 2, servers, strict=True):
        wish = json.dumps({"timeout": 30_000, "device_keys": {f"@a:{server.name}": []}})
        query = begin(world, asker, "POST", f"{V3}/keys/query", wish.encode().ljust(1 << 20))
        queries.append(query.sock)
    need(all(server.is_asked.wait(60) for server in servers), "the queries")
    path = f"/rooms/{q(room)}/send/m.room.message/1"
    assert writer.ask("PUT", path, text("x" * 9000))[0] == 200
    assert select.select(queries, [], [], 0)[0] == []
