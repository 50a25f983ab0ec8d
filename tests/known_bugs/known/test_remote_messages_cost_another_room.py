"""One remote member's large messages cost an unrelated private room its history.

In the control they are as many, and short.
"""

from tests.known_bugs.rigs.basics import count, junk, need, until
from tests.known_bugs.rigs.graphs import Federation, Graph, Local
from tests.known_bugs.rigs.marks import CONTROL, bug_if, known_bug


@known_bug("one-member-fills-budget", strict=False, slow=True)
def test_remote_messages_cost_another_room(world):
    home = world.cairn(budget="60MB", shards=2).start()
    remote, alice = Federation(world, home), Local(home)
    founder, hostile = remote.peer(), remote.peer()
    room, mallory = Graph(founder), hostile.user("mallory")
    room.join(mallory)
    alice.join(room)
    private = alice.own_room(preset="private_chat")
    oldest, *_ = [alice.post(private, junk(2000)) for _ in range(200)]

    def send(pdus, number):
        need(until(lambda: hostile.transaction(pdus, number=number)[0] == 200, 60), "a transaction")

    for _ in range(150):
        said = [room.say(mallory, junk(12 if CONTROL else 60_000)) for _ in range(10)]
        send([room.events[each] for each in said], next(count))
        bug_if(not alice.sees(private, oldest))
    bug_if(until(lambda: not alice.sees(private, oldest), 25))
