"""The checker that the fault tests rely on must itself find a second signer."""

from sim.matrix.signing import Signer
from sim.moving.signatures import conflicts
from sim.remote.room import Room

OURS, THEIRS = Signer("ours.test", 1), Signer("theirs.test", 1)


def say(room, signer, body, *parents):
    sender, content = f"@a:{signer.server_name}", {"body": body}
    return room.build(signer, sender, "m.room.message", content, parents=parents, auth=[])


def test_it_finds_both_kinds_of_conflict_and_allows_a_fork_of_others():
    room = Room("!room:ours.test", 10)
    first = say(room, OURS, "1")
    left, right = say(room, THEIRS, "left", first), say(room, THEIRS, "right", first)
    second = say(room, OURS, "2", left)
    assert list(conflicts(room, "ours.test")) == []

    say(room, OURS, "2", second)
    assert ["transaction 2" in found for found in conflicts(room, "ours.test")] == [True]

    say(room, OURS, "3", right)
    assert any("descends" in found for found in conflicts(room, "ours.test"))
