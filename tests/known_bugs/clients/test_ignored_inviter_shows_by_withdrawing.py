"""Someone whom Bob ignores invites him and withdraws it with a reason. The control does not
withdraw.

Someone whom Bob ignores invites him and withdraws it with a reason. The control does not withdraw.
"""

import json

from tests.known_bugs.rigs.basics import q
from tests.known_bugs.rigs.marks import CONTROL, bug_if, known_bug
from tests.known_bugs.rigs.members import Member, Sliding, window


@known_bug("ignored-withdrawal")
def test_ignored_inviter_shows_by_withdrawing(world):
    c = world.serve()
    bob, pest = Member(c, "bob"), Member(c, "pest")
    bob.ok(
        "PUT",
        f"/user/{q(bob.id)}/account_data/m.ignored_user_list",
        {"ignored_users": {pest.id: {}}},
    )
    sliding = Sliding(bob, window(5))
    sliding()
    bob.sync()
    room = pest.room()
    pest.do(room, "invite", bob.id)
    if not CONTROL:
        pest.ok("POST", f"/rooms/{room}/kick", {"user_id": bob.id, "reason": "ABUSE"})
    replies = {
        "sync": bob.sync(),
        "sliding": sliding(),
        "new sliding connection": Sliding(bob, window(5, conn_id="2"))(),
    }
    print(shown := [name for name, reply in replies.items() if "ABUSE" in json.dumps(reply)])
    bug_if(shown)
