"""What a member is told of threads does not change with a cut, their number, or unseen replies."""

import pytest

from tests.client.test_answers_past_limits import pair
from tests.known_bugs.steps import compact, edit, in_thread, redact
from tests.moderation.moderating import newcomer
from tests.rigs.basics import q
from tests.rigs.members import section


def read(member, room, event_id, thread):
    member.ok("POST", f"/rooms/{q(room)}/receipt/m.read/{q(event_id)}", {"thread_id": thread})


def receipts_in(reply, room):
    events = section(reply, "join", room)["ephemeral"]["events"]
    return {each for event in events if event["type"] == "m.receipt" for each in event["content"]}


def test_an_edit_stays_in_its_thread_when_a_cut_passes_its_original(cairn):
    writer, reader, room = pair(cairn)
    reply = writer.say(room, **in_thread(root := writer.say(room)))
    for _ in range(8):
        writer.say(room)
    mentions = {"m.mentions": {"user_ids": [reader.id]}}
    mention = writer.say(room, **edit(reply, "for you"), **mentions)
    read(reader, room, writer.say(room), "main")
    compact(cairn, room, 3)
    assert reader.sees(room, mention)
    for expected in (1, 0):
        counts = section(reader.sync(fresh=True), "join", room)["unread_notifications"]
        assert counts["highlight_count"] == expected
        read(reader, room, mention, root)


def test_a_device_gets_its_members_receipts_in_every_thread(cairn):
    writer, reader, room = pair(cairn)
    reader.sync()
    roots = [writer.say(room) for _ in range(205)]
    replies = {root: writer.say(room, **in_thread(root)) for root in roots}
    earlier, replies[roots[1]] = replies[roots[1]], writer.say(room, **in_thread(roots[1]))
    for root, reply in replies.items():
        read(reader, room, reply, root)
    replies[roots[0]] = writer.say(room, **in_thread(roots[0]))
    read(reader, room, replies[roots[0]], roots[0])
    read(reader, room, earlier, roots[1])
    assert receipts_in(reader.sync(), room) == set(replies.values())
    assert receipts_in(reader.sync(fresh=True), room) == set(replies.values())


def test_the_order_of_threads_tells_a_banned_member_nothing(cairn):
    host, banned, room = pair(cairn)
    for root in (roots := [host.say(room) for _ in range(4)]):
        host.say(room, **in_thread(root))
    host.do(room, "ban", banned.id)
    for root in (roots[2], roots[0]):
        host.say(room, **in_thread(root))
    path, listed = f"/_matrix/client/v1/rooms/{q(room)}/threads?limit=1", []
    page = banned.ok("GET", path)
    for _ in range(3):
        listed += page["chunk"]
        page = banned.ok("GET", f"{path}&from={q(page['next_batch'])}")
    assert [each["event_id"] for each in listed + page["chunk"]] == roots[::-1]
    assert "next_batch" not in page


@pytest.mark.parametrize("is_kept", [False, True], ids=["compacted", "pinned"])
def test_a_reply_that_is_redacted_behind_a_cut_is_counted_out_once(cairn, is_kept):
    writer = newcomer(cairn)
    root = writer.say(room := writer.room())
    first, _ = (writer.say(room, **in_thread(root)) for _ in range(2))
    writer.put_state(room, "m.room.pinned_events", {"pinned": [root, *[first] * is_kept]})
    for _ in range(8):
        writer.say(room)
    writer.say(room, **in_thread(root))
    compact(cairn, room, 3)
    for _ in range(2):
        redact(writer, room, first)
        event = writer.ok("GET", f"/rooms/{q(room)}/event/{q(root)}")
        assert event["unsigned"]["m.relations"]["m.thread"]["count"] == 2
