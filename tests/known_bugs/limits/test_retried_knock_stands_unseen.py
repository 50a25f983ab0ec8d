"""A knock's request is lost. Before its repeat arrives, a moderator invites the member and takes
that back. The control has no invite.
"""

from tests.membership.test_servers_agree import agree, shown
from tests.rigs.basics import q, until
from tests.rigs.known_bugs import CONTROL, bug_unless, known_bug
from tests.rigs.members import Member

KNOCK = {"type": "m.room.join_rules", "content": {"join_rule": "knock"}}


@known_bug("retried-knock-stands-unseen")
def test_a_leave_ends_the_knock(world):
    home, far = world.cairn(), world.gated(world.synapse())
    world.start()
    member, moderator = Member(home), Member(far, "moderator")
    room = moderator.room("private_chat", initial_state=[KNOCK])
    far.gate.rule = lambda request: 504 if "/send_knock/" in request.path else None
    member.ask("POST", f"/knock/{q(room)}?server_name={far.server_name}", {})
    for verb, result in () if CONTROL else (("invite", "invite"), ("kick", "leave")):
        moderator.do(room, verb, member.id)
        agree(member, moderator, room, result)
    far.gate.open()
    until(lambda: moderator.membership(room, member.id) == "knock", 120)
    until(lambda: shown(member, room) == "knock", 10)
    member.do(room, "leave")
    bug_unless(until(lambda: moderator.membership(room, member.id) == "leave", 15))
