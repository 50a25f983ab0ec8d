"""A lazy device comes with Synapse's token, 5,000 changes after a ban. In the control, five."""

from tests.client.test_rooms_sent_whole_again import LAZY, members_in
from tests.moderation.moderating import newcomer
from tests.rigs.basics import parallel
from tests.rigs.known_bugs import CONTROL, known_bug, verdict
from tests.rigs.members import section


@known_bug("large-room-hides-member-changes")
def test_it_hears_of_a_ban(cairn):
    owner, reader, banned = (newcomer(cairn) for _ in range(3))
    reader.join(room := owner.room(name="Named"))
    banned.join(room)
    others = [f"@other{n}:{cairn.server_name}" for n in range(5 if CONTROL else 5000)]
    owner.do(room, "ban", banned.id)
    parallel(lambda user_id: owner.do(room, "ban", user_id), others)
    for _ in range(3):
        owner.say(room)
    reply = reader.sync_since("s1_1_1_1_1_1_1_1_0_1", filter=LAZY)
    got = members_in(section(reply, "join", room)).get(banned.id)
    verdict("ban", got, got == "ban")
