"""A device syncs while an inviter is ignored, who is then no longer ignored.
The control has no sync in between.
"""

from tests.moderation.moderating import newcomer
from tests.rigs.basics import need, q, until
from tests.rigs.known_bugs import CONTROL, bug_unless, known_bug
from tests.rigs.members import section


@known_bug("unignored-invite-never-syncs")
def test_a_running_device_gets_the_invite_as_a_new_one_does(cairn):
    friend, member = newcomer(cairn), newcomer(cairn)
    ignored = f"/user/{q(member.id)}/account_data/m.ignored_user_list"
    member.ok("PUT", ignored, {"ignored_users": {friend.id: {}}})
    member.sync()
    room = friend.room("private_chat", invite=[member.id])
    if not CONTROL:
        member.sync(2000)
    member.ok("PUT", ignored, {"ignored_users": {}})
    need(until(lambda: section(member.sync(fresh=True), "invite", room)), "the invite")
    bug_unless(any(section(member.sync(1000), "invite", room) for _ in range(4)))
