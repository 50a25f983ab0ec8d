"""A member with no power fills a room's state to 120 MB. The control stops at 60 MB."""

from tests.moderation.moderating import newcomer
from tests.rigs.basics import parallel
from tests.rigs.known_bugs import CONTROL, bug_unless, known_bug
from tests.rigs.members import section

LAZY = {"room": {"state": {"lazy_load_members": True}}}


@known_bug("large-state-hides-room")
def test_a_first_sync_has_the_newest_message(world):
    home = world.cairn(shards=2, budget="20GB")
    world.start()
    owner, filler = newcomer(home), newcomer(home)
    filler.join(room := owner.room("private_chat", invite=[filler.id]))

    def fill(number):
        content = {"display_name": "x" * 64_000}
        filler.put_state(room, "m.room.third_party_invite", content, str(number))

    parallel(fill, range(950 if CONTROL else 1900), 4)
    newest = [owner.say(room) for _ in range(25)][-1]
    told = section(owner.sync(filter=LAZY), "join", room) or {}
    bug_unless(newest in str(told.get("timeline")))
