"""A member with no power fills a room's state to 120 MB. The control stops at 60 MB."""

from tests.moderation.moderating import newcomer
from tests.rigs.basics import need, parallel
from tests.rigs.known_bugs import CONTROL, bug_unless, known_bug
from tests.rigs.members import section

LAZY = {"room": {"state": {"lazy_load_members": True}}}


@known_bug("large-state-syncs-in-part")
def test_a_first_sync_has_all_of_the_state(world):
    home = world.cairn(shards=2, budget="20GB")
    world.start()
    owner, filler = newcomer(home), newcomer(home)
    filler.join(room := owner.room("private_chat", invite=[filler.id]))

    def fill(number):
        content = {"display_name": "x" * 64_000}
        filler.put_state(room, "m.room.third_party_invite", content, str(number))

    parallel(fill, range(count := 950 if CONTROL else 1900), 4)
    newest = [owner.say(room) for _ in range(25)][-1]
    told = section(owner.sync(filter=LAZY), "join", room) or {}
    need(newest in str(told.get("timeline")), "the newest message")
    kinds = [each["type"] for each in told["state"]["events"]]
    bug_unless(kinds.count("m.room.third_party_invite") == count)
