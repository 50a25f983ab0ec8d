"""A thread's reply is edited to mention a member, who reads only the main timeline. A cut passes
the reply, and keeps the edit. The control has no cut.
"""

from tests.known_bugs.steps import compact, edit, in_thread
from tests.moderation.moderating import newcomer
from tests.rigs.basics import need, q
from tests.rigs.known_bugs import CONTROL, known_bug, verdict
from tests.rigs.members import section


@known_bug("cut-clears-later-mention")
def test_the_mention_stays_unread(cairn):
    writer, reader = newcomer(cairn), newcomer(cairn)
    reader.join(room := writer.room())
    reply = writer.say(room, **in_thread(writer.say(room)))
    for _ in range(8):
        writer.say(room)
    mention = writer.say(
        room, **edit(reply, "for you"), **{"m.mentions": {"user_ids": [reader.id]}}
    )
    newest = writer.say(room)
    reader.ok("POST", f"/rooms/{q(room)}/receipt/m.read/{q(newest)}", {"thread_id": "main"})
    if not CONTROL:
        compact(cairn, room, 3)
    need(reader.sees(room, mention), "the edit is kept")
    got = section(reader.sync(), "join", room)["unread_notifications"]["highlight_count"]
    verdict(1, got, got == 1)
