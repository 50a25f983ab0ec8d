"""A device that has had a room, and is sent it whole, ends with the right members and texts."""

import pytest

from cairn.cluster.shard.eras import LOST_ERA
from cairn.services.sync_tokens import parse_token
from tests.moderation.moderating import newcomer
from tests.rigs.basics import parallel, q
from tests.rigs.members import section

LAZY = {"room": {"state": {"lazy_load_members": True}, "timeline": {"limit": 2}}}


def members_in(news):
    events = news["state"]["events"] + news["timeline"]["events"]
    members = (each for each in events if each["type"] == "m.room.member")
    return {each["state_key"]: each["content"]["membership"] for each in members}


@pytest.mark.parametrize("why", ["rejoin", "seen rejoin", "synapse", "restore", "full_state"])
def test_a_lazy_device_hears_of_a_ban_a_join_and_a_redaction(cairn, why):
    owner, reader, banned, new = (newcomer(cairn) for _ in range(4))
    reader.join(room := owner.room())
    banned.join(room)
    said = owner.say(room)
    reader.sync(filter=LAZY)
    if "rejoin" in why:
        reader.do(room, "leave")
    owner.do(room, "ban", banned.id)
    new.join(room)
    if why == "seen rejoin":
        reader.sync(filter=LAZY)
    reader.join(room)
    owner.ok("PUT", f"/rooms/{q(room)}/redact/{q(said)}/1", {})
    for _ in range(3):
        owner.say(room)
    owner.put_state(room, "m.room.name", {"name": "So that it has no heroes"})
    if why == "synapse":
        reader.since = "s1_1_1_1_1_1_1_1_0_1"
    elif why == "restore":
        token = parse_token(reader.since, 256)
        token.eras = dict.fromkeys(token.eras, LOST_ERA)
        reader.since = token.text()
    reply = reader.sync(filter=LAZY, full_state=str(why == "full_state").lower())
    held = members_in(news := section(reply, "join", room))
    assert (held.get(banned.id), held.get(new.id)) == ("ban", "join")
    assert said in str(news["timeline"]["events"])


def test_a_first_join_stays_lazy(cairn):
    owner, quiet, reader = (newcomer(cairn) for _ in range(3))
    quiet.join(room := owner.room(name="Named"))
    owner.say(room)
    reader.sync(filter=LAZY)
    reader.join(room)
    assert quiet.id not in members_in(section(reader.sync(filter=LAZY), "join", room))


def test_no_stand_in_names_an_event_that_the_reader_may_not_see(cairn):
    owner, reader = newcomer(cairn), newcomer(cairn)
    owner.put_state(
        room := owner.room(), "m.room.history_visibility", {"history_visibility": "joined"}
    )
    owner.ok("PUT", f"/rooms/{q(room)}/redact/{q(hidden := owner.say(room))}/1", {})
    reader.join(room)
    assert hidden not in str(reader.sync_since("s1_1_1_1_1_1_1_1_0_1"))


def test_a_timeline_that_ends_on_old_stand_ins_can_be_marked_as_read(cairn):
    owner, reader = newcomer(cairn), newcomer(cairn)
    reader.join(room := owner.room())
    path = f"/rooms/{q(room)}"
    parallel(lambda _: owner.ok("PUT", f"{path}/redact/{q(owner.say(room))}/1", {}), range(1015))
    owner.say(room)
    reader.since = "s1_1_1_1_1_1_1_1_0_1"
    reader.sync()
    last = section(reader.sync(), "join", room)["timeline"]["events"][-1]["event_id"]
    reader.ok("POST", f"{path}/receipt/m.read/{q(last)}", {})
    counts = section(reader.sync(fresh=True), "join", room)["unread_notifications"]
    assert last.startswith("$notice-") and counts["notification_count"] == 0
