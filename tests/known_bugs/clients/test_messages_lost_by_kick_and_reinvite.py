"""A member who is kicked and invited again between two syncs never gets the messages from before
the kick, and no gap is marked.
"""

from urllib.parse import urlencode

from tests.known_bugs.rigs.basics import q
from tests.known_bugs.rigs.marks import CONTROL, bug_if, known_bug
from tests.known_bugs.rigs.members import Member


@known_bug("sync-across-leave")
def test_messages_lost_by_kick_and_reinvite(world):
    c = world.serve()
    alice, bob = Member(c, "alice"), Member(c, "bob")
    declined, rejoined = rooms = [
        alice.room(preset="private_chat", invite=[bob.id]) for _ in range(2)
    ]
    for room in rooms:
        bob.do(room, "join")
    bob.sync()
    seen, marked = set(), set()

    def sync():
        """As a client does: take the timeline, and fill a `limited` one back to the last token."""
        before, reply = bob.since, bob.sync()
        print(
            "  sync:",
            {
                name: sorted("declined" if r == declined else "rejoined" for r in each)
                for name, each in reply.get("rooms", {}).items()
            },
        )
        for name in ("join", "leave"):
            for room, news in reply.get("rooms", {}).get(name, {}).items():
                seen.update(e["event_id"] for e in news["timeline"]["events"])
                start = (
                    news["timeline"].get("prev_batch") if news["timeline"].get("limited") else None
                )
                if start:
                    marked.add(room)
                while start:
                    page = bob.ok(
                        "GET",
                        f"/rooms/{q(room)}/messages?"
                        + urlencode({"dir": "b", "from": start, "to": before, "limit": 100}),
                    )
                    seen.update(e["event_id"] for e in page["chunk"])
                    start = page.get("end")

    said = {
        room: [alice.say(room, f"while bob is a member {n}") for n in range(3)] for room in rooms
    }
    for room in rooms:
        alice.do(room, "kick", bob.id)
    if CONTROL:
        sync()  # The device happens to sync between the kick and the invite.
    for room in rooms:
        alice.do(room, "invite", bob.id)
    sync()
    bob.do(declined, "leave")
    for n in range(12):
        alice.say(rejoined, f"later {n}")
    bob.do(rejoined, "join")
    sync()
    sync()
    lost = {room: [e for e in said[room] if e not in seen] for room in rooms}
    readable = sum(
        bob.ask("GET", f"/rooms/{q(room)}/event/{q(e)}")[0] == 200
        for room in rooms
        for e in said[room]
    )
    print(
        f"expected: the 3 messages of each room reach bob's device, or a gap is marked "
        f"({readable} of 6 can be read by /event)"
    )
    print(
        f"got: invite declined: {len(lost[declined])} of 3 never came, gap marked: "
        f"{declined in marked}"
    )
    print(
        f"     joined again: {len(lost[rejoined])} of 3 never came, after paging from "
        f"prev_batch to since"
    )
    bug_if(bool(lost[declined]) and declined not in marked)
