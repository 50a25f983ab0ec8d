"""A cluster that was shrunk to one node can never gain another, and is told that too many nodes
are down.

A cluster of three is shrunk to one node, and then a node is added. The control shrinks it to two.
"""

from tests.known_bugs.rigs.machines import Machines, Visitor
from tests.known_bugs.rigs.marks import CONTROL, bug_if, known_bug


@known_bug("one-node-cannot-grow")
def test_shrunk_to_one_cannot_grow(world):
    cluster = Machines(world, "abc").up()
    alice = Visitor(cluster)
    room = alice.room()
    sent, leaving = [alice.say(room) for _ in range(20)], "c" if CONTROL else "bc"
    code, text = cluster.run("a", "node", "remove", *leaving, timeout=90)
    print("cairn node remove:", code, text.splitlines()[-1:])
    assert code is not None
    if code:
        return
    cluster.kill(*leaving)
    print("Nodes:", [(node["name"], node["log"]) for node in cluster.wait()["nodes"]], "healthy")
    code, text = cluster.run(
        "a", "node", "add", f"d={cluster.host('d')}", *cluster.ports, "--export", cluster.home("d")
    )
    print("Expected cairn node add to succeed. Got:", code, text.splitlines()[-1:])
    if code == 0:
        cluster.start("d")
    bug_if(code != 0 or not cluster.reaches("healthy", 90) or alice.unread(room, sent))
