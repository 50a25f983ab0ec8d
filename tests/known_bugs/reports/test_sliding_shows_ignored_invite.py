"""Sliding sync delivers an ignored user's invite, if the member has declined an invite to that
room on the same connection.

A member declines an invite and ignores its sender, who invites them again.
"""

from tests.known_bugs.rigs.basics import q, until
from tests.known_bugs.rigs.marks import CONTROL, known_bug, verdict
from tests.known_bugs.rigs.members import Member, Sliding, section, window


@known_bug("ignored-users-shown")
def test_sliding_shows_ignored_invite(world):
    server = world.cairn().start()
    pest, bob = Member(server, "pest"), Member(server, "bob")
    room, sliding = pest.room("private_chat"), Sliding(bob, window(20, limit=10, lazy=True))

    def is_invited(to, reply):
        return "invite_state" in reply.get("rooms", {}).get(to, {})

    sliding()
    pest.do(room, "invite", bob.id)
    assert until(lambda: is_invited(room, sliding(1000)), 10)
    bob.do(room, "leave")
    bob.ignore(pest)
    sliding()
    again = pest.room("private_chat") if CONTROL else room
    pest.ask("POST", f"/rooms/{q(again)}/invite", {"user_id": bob.id})
    shown = until(lambda: is_invited(again, sliding(1000)), 4)
    assert not section(bob.sync(), "invite", again)
    verdict(
        "no invite from the ignored user, as in /sync",
        "the invite is sent" if shown else "no invite",
        not shown,
    )
