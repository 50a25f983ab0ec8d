"""Counts and lists are right, whatever has happened around the event that decides them."""

import pytest

from tests.client.test_sliding_sync import Connection, window
from tests.moderation.moderating import newcomer
from tests.rigs.basics import parallel, q
from tests.rigs.members import section


def unread(member, room):
    news = section(member.sync(fresh=True), "join", room)
    return news["unread_notifications"]["notification_count"]


def pair(cairn):
    writer, reader = newcomer(cairn), newcomer(cairn)
    reader.join(room := writer.room())
    return writer, reader, room


def test_a_room_that_comes_for_its_account_data_has_its_counts(cairn):
    writer, reader, room = pair(cairn)
    writer.say(room)
    reader.sync()
    reader.ok("PUT", f"/user/{reader.id}/rooms/{q(room)}/tags/m.favourite", {})
    assert section(reader.sync(), "join", room)["unread_notifications"]["notification_count"] == 1


def test_a_message_is_judged_by_the_size_of_its_room_at_the_time(cairn):
    (writer, reader, room), third = pair(cairn), newcomer(cairn)
    reader.ok("PUT", "/pushrules/global/underride/.m.rule.message/actions", {"actions": []})
    writer.say(room)
    third.join(room)
    for _ in range(2):
        writer.say(room)
    third.do(room, "leave")
    assert unread(reader, room) == 1


@pytest.mark.parametrize(("is_shown_first", "left"), [(True, 1), (False, 2)])
def test_a_receipt_for_a_stand_in_clears_what_is_shown_before_it(cairn, is_shown_first, left):
    (writer, reader, room), ignored = pair(cairn), newcomer(cairn)
    ignored.join(room)
    said = ignored.say(room)
    ignoring = {"ignored_users": {ignored.id: {}}}
    reader.ok("PUT", f"/user/{reader.id}/account_data/m.ignored_user_list", ignoring)
    reader.sync()
    writer.say(room)
    if is_shown_first:
        reader.sync()
    ignored.ok("PUT", f"/rooms/{q(room)}/redact/{q(said)}/1", {})
    stand_in = section(reader.sync(), "join", room)["timeline"]["events"][0]["event_id"]
    writer.say(room)
    reader.ok("POST", f"/rooms/{q(room)}/receipt/m.read/{q(stand_in)}", {})
    assert stand_in.startswith("$notice-") and unread(reader, room) == left


def test_the_main_timelines_receipt_outlasts_those_of_many_threads(cairn):
    writer, reader, room = pair(cairn)
    path = f"/rooms/{q(room)}/receipt/m.read/{q(writer.say(room))}"
    reader.ok("POST", path, {"thread_id": "main"})
    path = f"/rooms/{q(room)}/receipt/m.read/{q(writer.say(room))}"
    parallel(lambda n: reader.ok("POST", path, {"thread_id": f"$thread{n}"}), range(201))
    assert "'main'" in str(section(reader.sync(), "join", room)["ephemeral"])


def test_the_directory_finds_one_public_room_among_many(cairn):
    busy, stranger = newcomer(cairn), newcomer(cairn)
    last = max(parallel(lambda _: busy.room("private_chat"), range(60)))
    busy.put_state(last, "m.room.join_rules", {"join_rule": "public"})
    found = stranger.ok("POST", "/user_directory/search", {"search_term": busy.id})["results"]
    assert busy.id in [each["user_id"] for each in found]


async def test_a_space_that_the_member_was_kicked_from_stays_a_space(ada, bob):
    space = await ada.create_room(creation_content={"type": "m.space"})
    await bob.join(space)
    lists = window(9, filters={"room_types": ["m.space"]})
    await (running := Connection(bob, lists=lists)).next()
    await ada.act(space, "kick", user_id=bob.user_id)
    for connection in running, Connection(bob, lists=lists):
        assert space in (await connection.next())["rooms"]


def test_old_unread_messages_are_judged_by_the_size_of_their_time_too(cairn):
    writer, reader, room = pair(cairn)
    reader.ok("PUT", "/pushrules/global/underride/.m.rule.message/actions", {"actions": []})
    parallel(lambda _: writer.say(room), range(400))
    newcomer(cairn).join(room)
    assert unread(reader, room) == 400


@pytest.mark.parametrize(("size", "count"), [(">11", 1), ("11", 0)])
def test_unread_messages_in_a_room_of_over_ten_go_by_the_size_of_their_time(cairn, size, count):
    writer, reader, room = pair(cairn)
    quiet = {"conditions": [{"kind": "room_member_count", "is": size}], "actions": []}
    reader.ok("PUT", "/pushrules/global/override/crowds", quiet)
    for _ in range(9):
        newcomer(cairn).join(room)
    writer.say(room)
    newcomer(cairn).join(room)
    assert unread(reader, room) == count
