"""A client whose last sync was before the backup is never told of the restore's gap, if it is
back before anyone speaks.

Zoe's last sync was before the backup. She is back before anyone speaks in the restored room. In the
control she is back afterwards.
"""

import time

from tests.known_bugs.rigs.basics import q
from tests.known_bugs.rigs.marks import CONTROL, bug_if, known_bug
from tests.known_bugs.rigs.members import Member


@known_bug("restored-rooms")
def test_restore_gap_unmarked_in_sync(world):
    old = world.blank().create()
    ada, zoe = Member(old, "ada"), Member(old, "zoe")
    room = ada.room()
    zoe.join(room)
    ada.say(room, "before the backup")
    time.sleep(1)
    since, timelines = zoe.ok("GET", "/sync")["next_batch"], []
    old.must("backup", "--to", world.backups)
    for n in range(3):
        ada.say(room, f"lost {n}")

    def sync():
        nonlocal since
        reply = zoe.ok("GET", f"/sync?timeout=1000&since={q(since)}")
        since = reply["next_batch"]
        if timeline := reply.get("rooms", {}).get("join", {}).get(room, {}).get("timeline"):
            timelines.append(
                (
                    timeline.get("limited", False),
                    [e["content"].get("body") for e in timeline["events"]],
                )
            )

    world.restored(old)
    time.sleep(3)
    if not CONTROL:
        sync()
        sync()
    ada.say(room, "after the restore")
    for _ in range(3):
        sync()
    assert any("after the restore" in bodies for _, bodies in timelines), timelines
    print("/messages:", [e["content"]["body"] for e in zoe.history(room) if "body" in e["content"]])
    print("Expected a `limited` timeline, or the notice. Got (limited, bodies):", timelines)
    bug_if(
        not any(is_limited or "restored from" in str(bodies) for is_limited, bodies in timelines)
    )
