"""A `limited` timeline begins with a message that has a reply and an edit.
The control is a first sync, which the shard answers instead of the front.
"""

from tests.known_bugs.steps import edit, in_thread
from tests.moderation.moderating import newcomer
from tests.rigs.basics import need
from tests.rigs.known_bugs import CONTROL, known_bug, verdict
from tests.rigs.members import section

SHORT = {"room": {"timeline": {"limit": 3}}}


@known_bug("limited-sync-lacks-bundles")
def test_both_are_bundled(world):
    home = world.cairn()
    world.start()
    writer, reader = newcomer(home), newcomer(home)
    reader.join(room := writer.room())
    for _ in range(5):
        root = [writer.say(room) for _ in range(4)][-1]
        writer.say(room, **in_thread(root))
        writer.say(room, **edit(root, "corrected"))
        timeline = section(reader.sync(2000, CONTROL, filter=SHORT), "join", room)["timeline"]
        need(timeline["limited"] and timeline["events"][0]["event_id"] == root, timeline)
        got = sorted(timeline["events"][0]["unsigned"].get("m.relations", {}))
        verdict("an edit and a thread", got, got == ["m.replace", "m.thread"])
