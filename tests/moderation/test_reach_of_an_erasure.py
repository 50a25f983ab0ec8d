"""An erasure hides from later members, and from nobody else."""

from tests.moderation.moderating import ADMIN, Operator, newcomer
from tests.rigs.basics import need, q, until


def erase(server, member, witness, room):
    Operator(server).ok("POST", f"{ADMIN}/v1/deactivate/{member.id}", {"erase": True})
    need(until(lambda: witness.membership(room, member.id) == "leave"), "the leave")


def test_a_name_goes_from_a_restricted_join(cairn):
    owner, leaver, late = (newcomer(cairn) for _ in range(3))
    space, room = owner.room(), owner.room()
    rule = {"join_rule": "restricted", "allow": [{"type": "m.room_membership", "room_id": space}]}
    owner.put_state(room, "m.room.join_rules", rule)
    leaver.join(space)
    leaver.ok("POST", f"/join/{q(room)}", {"displayname": "Secret Name"})
    erase(cairn, leaver, owner, room)
    late.join(space)
    late.join(room)
    assert ["Secret Name" in str(each.history(room)) for each in (owner, late)] == [True, False]


def test_those_who_could_read_a_message_still_can_after_leaving(cairn):
    owner, author, former, returner, late, early = (newcomer(cairn) for _ in range(6))
    author.join(room := owner.room())
    for verb in "join", "leave":
        early.do(room, verb)
    path = f"/rooms/{q(room)}/event/{q(author.say(room))}"
    for reader in former, returner:
        reader.join(room)
        reader.do(room, "leave")
    erase(cairn, author, owner, room)
    for reader in returner, late, early:
        reader.join(room)
    late.do(room, "leave")
    can_read = [bool(each.ok("GET", path)["content"]) for each in (former, returner, late, early)]
    assert can_read == [True, True, False, False]
