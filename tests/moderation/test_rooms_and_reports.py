"""Taking a room over, and seeing what was reported."""

import pytest

from tests.moderation.moderating import ADMIN, Operator, new_admin, newcomer
from tests.rigs.basics import q
from tests.rigs.members import text


@pytest.mark.parametrize("version", ["1", "11", "12"])
def test_a_banned_admin_takes_a_private_room_over(cairn, version):
    admin, owner = new_admin(cairn), newcomer(cairn)
    room = owner.room("private_chat", version)
    owner.do(room, "ban", admin.id)
    path = f"{ADMIN}/v1/rooms/{q(room)}/make_room_admin"
    for wish in {}, {"user_id": "@far:elsewhere.example"}, {"user_id": f"@no:{cairn.server_name}"}:
        assert Operator(cairn).ask("POST", path, wish)[0] == 400
    for _ in range(2):
        admin.ok("POST", path, {})
    admin.join(room)
    level = admin.state_content(room, "m.room.power_levels")["users"][admin.id]
    assert level == (150 if version == "12" else 100)
    for member in owner, admin:
        member.do(room, "leave")
    assert admin.ask("POST", path, {})[0] == 400


def test_one_who_cannot_be_invited_gets_no_power_until_they_join(cairn):
    admin, owner = new_admin(cairn), newcomer(cairn)
    room = owner.room(power_level_content_override={"invite": 101})
    path, before = f"{ADMIN}/v1/rooms/{q(room)}/make_room_admin", owner.state_ids(room)
    status, _ = admin.ask("POST", path, {})
    assert (owner.state_ids(room), status) == (before, 400)
    admin.join(room)
    admin.ok("POST", path, {})
    assert owner.state_content(room, "m.room.power_levels")["users"][admin.id] == 100


def test_a_report_keeps_what_its_sender_then_redacts(cairn):
    operator, spammer, reporter = Operator(cairn), newcomer(cairn), newcomer(cairn)
    reporter.join(room := spammer.room())
    spam = q(event_id := spammer.say(room, "buy"))
    reporter.ok("POST", f"/rooms/{q(room)}/report/{spam}", {})
    event = operator.ok("GET", f"{ADMIN}/v1/fetch_event/{spam}")["event"]
    assert (event["event_id"], event["room_id"], event["content"]) == (event_id, room, text("buy"))
    spammer.ok("PUT", f"/rooms/{q(room)}/redact/{spam}/a", {})
    assert operator.ok("GET", f"{ADMIN}/v1/fetch_event/{spam}")["event"]["content"] == {}
    assert operator.ask("GET", f"{ADMIN}/v1/fetch_event/$none")[0] == 404
    for _ in range(12):  # A cut spares the last few bodies.
        reporter.say(room)
    cairn.run("compact", "--room", room, "--keep-newest", "0", "--at-once", "--yes")
    assert operator.ask("GET", f"{ADMIN}/v1/fetch_event/{spam}")[0] == 404
    [report] = operator.ok("GET", f"{ADMIN}/v1/event_reports")["event_reports"]
    shown = operator.ok("GET", f"{ADMIN}/v1/event_reports/{report['id']}")
    assert shown["event_json"]["content"]["body"] == "buy"


def test_taking_over_from_a_creator_gives_every_power(cairn):
    admin = new_admin(cairn)
    admin.join(
        room := newcomer(cairn).room(version="12", power_level_content_override={"ban": 200})
    )
    admin.ok("POST", f"{ADMIN}/v1/rooms/{q(room)}/make_room_admin", {})
    assert admin.state_content(room, "m.room.power_levels")["users"] == {admin.id: 200}
