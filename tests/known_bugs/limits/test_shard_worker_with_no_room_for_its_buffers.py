"""A shard worker has less memory to spare than its uncounted buffers take. A member sends
large messages, and the worker fails them or is restarted. In the control it has 400 MiB to spare.
"""

import resource
import secrets

from cairn.runtime.memory import MIB
from tests.rigs.basics import q
from tests.rigs.known_bugs import CONTROL, bug_if, known_bug, verdict
from tests.rigs.members import Member


@known_bug("memory-bounds")
def test_shard_worker_with_no_room_for_its_buffers(world):
    home = world.cairn(shards=1).start()
    ada = Member(home)
    room = ada.room()
    (worker,) = home.workers("shard_worker")
    limit = worker.memory_info().data + (400 if CONTROL else 4) * MIB
    worker.rlimit(resource.RLIMIT_DATA, (limit, limit))
    for number in range(400):
        if not worker.is_running():
            break
        content = {"msgtype": "m.text", "body": secrets.token_hex(30_000)}
        status, _ = ada.ask("PUT", f"/rooms/{q(room)}/send/m.room.message/{number}", content)
        bug_if(status == 500)
    workers = [each.pid for each in home.workers("shard_worker")]
    verdict([worker.pid], workers, workers == [worker.pid])
