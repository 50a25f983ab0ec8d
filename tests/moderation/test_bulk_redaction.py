"""Redacting all of a user's events."""

from collections import Counter

import pytest

from tests.moderation.moderating import ADMIN, Operator, new_admin, newcomer, server_to_fill
from tests.move.moving_rig import patched_program
from tests.rigs.basics import SETTINGS, need, parallel, q, until
from tests.rigs.members import Member


def begin(admin, user_id, **wish):
    return admin.ok("POST", f"{ADMIN}/v1/user/{user_id}/redact", {"rooms": []} | wish)["redact_id"]


def status(admin, job):
    return admin.ok("GET", f"{ADMIN}/v1/user/redact_status/{job}")


def outcome(admin, job):
    assert until(lambda: status(admin, job)["status"] == "complete", 120), status(admin, job)
    return status(admin, job)


def redact(admin, user_id, **wish):
    return outcome(admin, begin(admin, user_id, **wish))


def texts(reader, room, sender):
    sent = [event["content"] for event in reader.history(room) if event["sender"] == sender.id]
    return [content["body"] for content in sent if "body" in content]


def redactions(reader, room):
    return [event for event in reader.history(room) if event["type"] == "m.room.redaction"]


@pytest.mark.parametrize("version", ["1", "10", "12"])
def test_messages_and_names_go_while_rules_and_other_people_stay(cairn, version):
    operator, spammer, other = Operator(cairn), newcomer(cairn), newcomer(cairn)
    other.join(room := spammer.room(version=version))
    spammer.put_state(room, "m.room.encryption", {"algorithm": "m.megolm.v1.aes-sha2"})
    parallel(lambda n: (spammer if n % 2 else other).say(room), range(600))
    before = other.state(room)
    operator.ok("PUT", f"{ADMIN}/v1/suspend/{spammer.id}", {"suspend": True})
    jobs = [begin(operator, spammer.id, reason="spam") for _ in range(2)]
    assert sum(outcome(operator, job)["redacted"] for job in jobs) == 301
    assert (texts(other, room, spammer), len(texts(other, room, other))) == ([], 300)
    assert [each["content"]["reason"] for each in redactions(other, room)] == ["spam"] * 301
    changed = [k for k, now in other.state(room).items() if now["content"] != before[k]["content"]]
    assert changed == [("m.room.member", spammer.id)]


def test_reasons_for_invites_and_bans_go_while_the_memberships_stay(cairn):
    spammer, invited, banned, plain = (newcomer(cairn) for _ in range(4))
    room = spammer.room("private_chat", invite=[plain.id])
    for verb, target in ("invite", invited), ("ban", banned):
        spammer.ok("POST", f"/rooms/{q(room)}/{verb}", {"user_id": target.id, "reason": "buy!"})
    assert redact(Operator(cairn), spammer.id)["redacted"] == 3
    for verb, target in ("invite", invited), ("ban", banned):
        assert spammer.state_content(room, "m.room.member", target.id) == {"membership": verb}
    assert "buy!" not in str(invited.sync()["rooms"]["invite"][room])
    invited.join(room)


def test_a_limit_takes_the_newest_of_each_named_room(cairn):
    spammer = newcomer(cairn)
    rooms = [spammer.room() for _ in range(3)]
    for room in rooms:
        for body in "abc":
            spammer.say(room, body)
    assert redact(Operator(cairn), spammer.id, rooms=rooms[:2] * 2, limit=2)["redacted"] == 4
    assert ["".join(texts(spammer, room, spammer)) for room in rooms] == ["a", "a", "abc"]


def test_a_moderator_acts_for_one_who_is_out_and_what_nobody_may_redact_is_named(cairn):
    admin, spammer, other = new_admin(cairn), newcomer(cairn), newcomer(cairn)
    spammer.join(moderated := other.room())
    other.join(abandoned := spammer.room())
    _, stays = spammer.say(moderated), spammer.say(abandoned)
    other.do(moderated, "ban", spammer.id)
    spammer.do(moderated, "forget")
    spammer.do(abandoned, "leave")
    assert redact(admin, spammer.id, use_admin=True)["redacted"] == 0
    result = redact(admin, spammer.id)
    assert abandoned in result["failed_redactions"][stays]
    assert result["failed"] == len(result["failed_redactions"])
    assert texts(other, moderated, spammer) == []
    assert {each["sender"] for each in redactions(other, moderated)} == {other.id}


def test_bad_orders_are_refused(cairn):
    operator, member = Operator(cairn), newcomer(cairn)
    for asker, user_id, wish, expected in [
        (member, member.id, {"rooms": []}, 403),
        (operator, "nobody", {"rooms": []}, 400),
        (operator, f"@nobody:{cairn.server_name}", {"rooms": []}, 404),
        (operator, member.id, {}, 400),
        (operator, member.id, {"rooms": ["!no:where"]}, 404),
        (operator, member.id, {"rooms": [], "limit": 0}, 400),
        (operator, member.id, {"rooms": [], "reason": "x" * 501}, 400),
        (operator, member.id, {"rooms": [], "use_admin": True}, 400),
        (operator, member.id, {"rooms": [], "after_ts": 1}, 400),
    ]:
        assert asker.ask("POST", f"{ADMIN}/v1/user/{user_id}/redact", wish)[0] == expected, wish
    assert operator.ask("GET", f"{ADMIN}/v1/user/redact_status/none")[0] == 404
    assert member.ask("GET", f"{ADMIN}/v1/user/redact_status/none")[0] == 403


def test_synapse_shows_each_redaction_of_what_a_cut_has_left(world):
    home, away = world.cairn(), world.synapse()
    world.start()
    operator, owner, spammer, far = Operator(home), newcomer(home), newcomer(home), Member(away)
    spammer.join(room := owner.room())
    far.join(room, home)
    pinned, theirs = spammer.say(room), far.say(room)
    last = owner.put_state(room, "m.room.pinned_events", {"pinned": [pinned]})
    need(until(lambda: far.sees(room, last) and owner.sees(room, theirs)), "delivery")
    away.stop()
    undelivered = spammer.say(room)
    parallel(lambda _: owner.say(room), range(10))
    home.must("compact", "--room", room, "--keep-newest", "5", "--yes")
    need(not owner.sees(room, undelivered), "a cut")
    parallel(lambda _: spammer.say(room), range(40))
    for user in spammer, far:
        result = redact(operator, user.id)
        assert (result["failed"], result["compacted_rooms"]) == (0, [room])
    away.start()
    far.send(room, "org.example.back", {})
    last = owner.say(room)
    assert until(lambda: far.sees(room, last) and far.sees(room, undelivered), 90)
    assert texts(far, room, spammer) + texts(far, room, far) == []


def flood(server, each=1500):
    spammer = newcomer(server)
    room = spammer.room()
    return spammer, room, parallel(lambda _: spammer.say(room), range(each))


def assert_redacted_once(result, spammer, room, sent):
    targets = Counter(each["content"]["redacts"] for each in redactions(spammer, room))
    assert targets == Counter([*sent, spammer.state_ids(room)["m.room.member", spammer.id]])
    assert (result["redacted"], result["failed"]) == (len(targets), 0)
    assert texts(spammer, room, spammer) == []


def test_it_outlives_the_node_that_owned_the_room(world):
    server = world.cairn(nodes=3)
    world.start()
    operator, (spammer, room, sent) = Operator(server), flood(server)
    owner, nodes = server.owners()(room), server.nodes()
    spared = next(node for node in nodes if node.name != owner)
    operator.server = spammer.server = server.address_of(spared)
    job = begin(operator, spammer.id)
    so_far = until(lambda: status(operator, job)["redacted"], rest=0.005)
    server.kill(*(node for node in nodes if node.name == owner))
    need(0 < so_far < len(sent), "a kill in the middle")
    assert_redacted_once(outcome(operator, job), spammer, room, sent)


def test_it_outlives_a_move(start_cairn, tmp_path):
    """The old cluster has no space for redactions, so the job is sure to be unfinished."""
    code = "from cairn.services.budget import policy; policy.CLOSES_ABOVE = (0.88, 0.93, 0)"
    old = start_cairn(shards=2, settings=SETTINGS, program=patched_program(tmp_path / "full", code))
    new = start_cairn(standby=True, server_name=old.server_name, settings=SETTINGS)
    operator, (spammer, room, sent) = Operator(old), flood(old, 100)
    job = begin(operator, spammer.id)
    old.run("move", "start", "--to", new.data)
    assert status(operator, job)["redacted"] == 0
    old.run("move", "cutover")
    old.stop()
    spammer.server = new
    assert_redacted_once(outcome(Operator(new), job), spammer, room, sent)


def test_it_works_on_a_disk_too_full_for_messages(world, tmp_path):
    server, fill_disk = server_to_fill(world, tmp_path)
    spammer, room, sent = flood(server, 100)
    fill_disk()
    operator, wish = Operator(server), {"suspended": True, "locked": False}
    for version in "v1", "unstable/uk.timedout.msc4323":
        for verb in "suspend", "lock":
            path = f"/_matrix/client/{version}/admin/{verb}/{spammer.id}"
            assert operator.ask("PUT", path, wish)[0] == 200
    assert_redacted_once(redact(Operator(server), spammer.id), spammer, room, sent)


def test_a_limit_goes_by_the_timeline_and_history_that_is_missing_is_named(world):
    home, away = world.cairn(), world.cairn()
    world.start()
    admin, owner, spammer = new_admin(home), newcomer(away), newcomer(away)
    levels = {"users": {owner.id: 100, admin.id: 50}}
    scrolled, unread = rooms = [owner.room(power_level_content_override=levels) for _ in range(2)]
    for room in rooms:
        spammer.join(room)
        for body in "abc":
            spammer.say(room, body)
        admin.join(room, away)
    *_, last = (spammer.say(scrolled, body) for body in "de")
    need(until(lambda: admin.sees(scrolled, last)), "delivery")
    need(until(lambda: len(texts(admin, scrolled, spammer)) == 5), "the history")
    for _ in range(2):
        assert not redact(admin, spammer.id, rooms=[scrolled], limit=2).get("rooms_with_gaps")
        assert texts(admin, scrolled, spammer) == list("abc")
    for wish in {"limit": 2}, {}:
        assert redact(admin, spammer.id, **wish)["rooms_with_gaps"] == [unread]


def test_compacted_messages_count_towards_a_limit(cairn):
    operator, owner, spammer = Operator(cairn), newcomer(cairn), newcomer(cairn)
    spammer.join(room := owner.room())
    pinned, *_ = (spammer.say(room) for _ in range(3))
    owner.put_state(room, "m.room.pinned_events", {"pinned": [pinned]})
    parallel(lambda _: owner.say(room), range(10))
    cairn.run("compact", "--room", room, "--keep-newest", "5", "--yes")
    spammer.say(room)
    for limit, stays in (3, True), (4, False):
        assert redact(operator, spammer.id, limit=limit)["compacted_rooms"] == [room]
        assert bool(owner.ok("GET", f"/rooms/{q(room)}/event/{q(pinned)}")["content"]) == stays


@pytest.mark.parametrize("wish", [{}, {"limit": 1}])
def test_what_is_sent_after_the_order_stays(world, tmp_path, wish):
    """The job is held back until the server restarts."""
    code = f"""
import os
from cairn.rooms.actions import bulk_redaction
bulk_redaction.PAGES_PER_CALL *= os.path.exists("{tmp_path}/go")
"""
    server = world.cairn(program=patched_program(tmp_path / "held", code))
    world.start()
    operator, spammer = Operator(server), newcomer(server)
    spammer.say(room := spammer.room(), "before")
    job = begin(operator, spammer.id, rooms=[room], **wish)
    spammer.say(room, "after")
    server.stop()
    (tmp_path / "go").touch()
    server.start()
    outcome(operator, job)
    assert texts(spammer, room, spammer) == ["after"]


def test_a_name_goes_whatever_else_its_event_has_or_is_counted_as_failed(cairn):
    owner, spammer = newcomer(cairn), newcomer(cairn)
    spammer.join(room := owner.room())
    join = {"membership": "join", "displayname": "abuse", "third_party_invite": {}}
    spammer.put_state(room, "m.room.member", join, spammer.id)
    rule = {"join_rule": "restricted", "allow": [{"type": "m.room_membership", "room_id": room}]}
    owner.put_state(restricted := owner.room(version="8"), "m.room.join_rules", rule)
    spammer.join(restricted)
    result = redact(Operator(cairn), spammer.id)
    assert "displayname" not in owner.state_content(room, "m.room.member", spammer.id)
    stays = owner.state_ids(restricted)["m.room.member", spammer.id]
    assert list(result["failed_redactions"]) == [stays]
