"""While the new cluster is short of CPU, `cairn move start` names the problem, and never ends.

It must return once the shortage ends. The control has none.
"""

from contextlib import nullcontext

from tests.known_bugs.rigs.basics import need, outcome_of, until
from tests.known_bugs.rigs.marks import CONTROL, known_bug, verdict
from tests.known_bugs.rigs.members import Bystander, Member
from tests.known_bugs.rigs.starving import starved

WRITERS, PATIENCE_S = 96, 120


@known_bug("slow-move", slow=True, strict=False)
def test_starved_copy_never_catches_up(world):
    new = world.up("new", "--budget", "1GB", standby=True)
    old = world.up("old", "--budget", "1GB", "--shards", 48)
    alice = Member(old)
    writers = [Bystander(world, alice) for _ in range(WRITERS)]
    new.wait_up()
    moving = old.begin("move", "start", "--to", new.data)
    need(until(lambda: new.workers("shard_worker"), 60, 0.05), "the new cluster's worker")
    with nullcontext() if CONTROL else starved(*new.workers("shard_worker")):
        has_returned = until(lambda: moving.poll() is not None, PATIENCE_S)
        status = old.json("move", "status")
    code, said = outcome_of(moving, 120)
    need(code == 0, f"the copy, with CPU to spare: {said[-600:]}")
    need(not any(writer.failures for writer in writers), "every send")
    need(has_returned or status["problems"], f"a named problem: {status}")
    verdict("its end", status, has_returned)
