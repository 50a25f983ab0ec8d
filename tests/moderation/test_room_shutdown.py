"""Shutting a room down."""

import threading
from concurrent.futures import ThreadPoolExecutor

from tests.moderation import test_bulk_redaction as redaction
from tests.moderation.moderating import ADMIN, Operator, newcomer, server_to_fill
from tests.move.moving_rig import patched_program
from tests.rigs.basics import SETTINGS, need, parallel, q, until
from tests.rigs.members import Member, section

WISH = {"block": True, "purge": False}


def begin(admin, room, **wish):
    return admin.ok("DELETE", f"{ADMIN}/v2/rooms/{q(room)}", WISH | wish)["delete_id"]


def status(admin, job):
    return admin.ok("GET", f"{ADMIN}/v2/rooms/delete_status/{job}")


def outcome(admin, job):
    assert until(lambda: status(admin, job)["status"] == "complete", 120)
    return status(admin, job)["shutdown_room"]


def test_members_invites_knocks_aliases_and_the_listing_go(cairn):
    operator, (owner, guest, knocker) = Operator(cairn), (newcomer(cairn) for _ in range(3))
    room, other = owner.room(room_alias_name="bad", visibility="public"), owner.room()
    owner.put_state(room, "m.room.join_rules", {"join_rule": "knock"})
    owner.do(room, "invite", guest.id)
    knocker.ok("POST", f"/knock/{q(room)}", {})
    said, people, alias = owner.say(room), (owner, guest, knocker), f"#bad:{cairn.server_name}"
    for each in people:
        each.sync()
    result = outcome(operator, job := begin(operator, room))
    assert result["kicked_users"] == sorted(each.id for each in people)
    assert (result["failed_to_kick_users"], result["local_aliases"]) == ([], [alias])
    listed = operator.ok("GET", f"{ADMIN}/v2/rooms/{q(room)}/delete_status")
    assert listed == {"results": [status(operator, job)]}
    for each in people:
        assert section(each.sync(), "leave", room) is not None
        assert "blocked" in each.try_join(room)[1]["error"]
    assert owner.ok("GET", "/joined_rooms") == {"joined_rooms": [other]}
    assert owner.ask("GET", f"/directory/room/{q(alias)}")[0] == 404
    assert owner.ok("GET", "/publicRooms")["chunk"] == []
    assert owner.sees(room, said)
    cairn.run("compact", "--room", room, "--keep-newest", "0", "--at-once", "--yes")
    assert not owner.sees(room, said)


def test_members_stay_until_an_earlier_redaction_has_ended(cairn):
    operator, (spammer, room, sent) = Operator(cairn), redaction.flood(cairn)
    job = redaction.begin(operator, spammer.id)
    assert outcome(operator, begin(operator, room))["kicked_users"] == [spammer.id]
    result = redaction.outcome(operator, job)
    assert (result["redacted"], result["failed"]) == (len(sent) + 1, 0)
    assert redaction.texts(spammer, room, spammer) == []


def test_the_room_for_a_members_notices_stays(cairn):
    operator, member = Operator(cairn), newcomer(cairn)
    notice = {"user_id": member.id, "content": {"msgtype": "m.text", "body": "Read this"}}
    operator.ok("POST", f"{ADMIN}/v1/send_server_notice", notice)
    [room] = member.sync()["rooms"]["invite"]
    assert operator.ask("DELETE", f"{ADMIN}/v2/rooms/{q(room)}", WISH)[0] == 400


def test_a_refused_order_changes_nothing(cairn):
    operator, member = Operator(cairn), newcomer(cairn)
    room = member.room()
    for asker, target, wish, expected in [
        (member, room, WISH, 403),
        (operator, "room", WISH, 400),
        (operator, room, {"block": True}, 400),
        (operator, room, WISH | {"new_room_user_id": member.id}, 400),
        (operator, "!no:where", {"purge": False}, 404),
    ]:
        assert asker.ask("DELETE", f"{ADMIN}/v2/rooms/{q(target)}", wish)[0] == expected, wish
    for path in f"{q(room)}/delete_status", "delete_status/none":
        assert operator.ask("GET", f"{ADMIN}/v2/rooms/{path}")[0] == 404
    newcomer(cairn).join(room)
    assert outcome(operator, begin(operator, "!no:where"))["kicked_users"] == []
    assert operator.ok("GET", f"{ADMIN}/v1/rooms/!no:where/block")["block"]


def test_synapse_sees_every_leave_though_the_rooms_node_is_killed(world):
    home, away = world.cairn(nodes=3), world.synapse()
    world.start()
    operator, far = Operator(home), Member(away)
    members = parallel(lambda _: newcomer(home), range(70))
    room = members[0].room()
    parallel(lambda member: member.join(room), members[1:])
    far.join(room, home)
    owner, nodes = home.owners()(room), home.nodes()
    spared = next(node for node in nodes if node.name != owner)
    operator.server = members[0].server = home.address_of(spared)
    job = begin(operator, room, block=False)
    home.kill(*(node for node in nodes if node.name == owner))
    assert outcome(operator, job)["kicked_users"] == sorted(member.id for member in members)
    path = f"/rooms/{q(room)}/joined_members"
    assert until(lambda: list(far.ok("GET", path)["joined"]) == [far.id], 120)
    members[0].join(room, away)


def test_it_outlives_a_move(start_cairn, tmp_path):
    """The old cluster stops after the first page of members."""
    code = """
import asyncio
from cairn.services.rooms import shutdown
async def remove_and_hang(*arguments, remove=shutdown._remove):
    await remove(*arguments)
    await asyncio.Event().wait()
shutdown._remove = remove_and_hang
"""
    old = start_cairn(shards=2, settings=SETTINGS, program=patched_program(tmp_path / "p", code))
    new = start_cairn(standby=True, server_name=old.server_name, settings=SETTINGS)
    owner, guest = newcomer(old), newcomer(old)
    job = begin(Operator(old), room := owner.room(invite=[guest.id]))
    need(until(lambda: owner.membership(room, guest.id) == "leave"), "the first leave")
    old.run("move", "start", "--to", new.data)
    old.run("move", "cutover")
    assert outcome(Operator(new), job)["kicked_users"] == sorted([owner.id, guest.id])
    assert owner.ok("GET", "/joined_rooms", at=new) == {"joined_rooms": []}


def test_it_works_on_a_full_disk(world, tmp_path):
    server, fill_disk = server_to_fill(world, tmp_path)
    operator, member = Operator(server), newcomer(server)
    room = member.room()
    fill_disk()
    assert outcome(operator, begin(operator, room))["kicked_users"] == [member.id]
    assert room not in member.ok("GET", "/joined_rooms")["joined_rooms"]


def test_a_join_that_was_under_way_is_ended_too(world):
    home, away = world.cairn(), world.gated(world.cairn())
    world.start()
    operator, member, room = Operator(home), newcomer(home), newcomer(away).room()
    asked, answered = threading.Event(), threading.Event()

    def hold_join(request):
        if "/send_join/" in request.path:
            asked.set()
            answered.wait(60)

    def has_tried():
        tasks = operator.ok("GET", "/_cairn/admin/v1/tasks")
        return "has not ended" in str(tasks) or status(operator, job)["status"] == "complete"

    away.gate.rule = hold_join
    with ThreadPoolExecutor() as pool:
        pool.submit(member.try_join, room, away)
        need(asked.wait(60), "the join")
        job = begin(operator, room)
        need(until(has_tried), "a first try")
        answered.set()
    assert outcome(operator, job)["kicked_users"] == [member.id]
    assert member.ok("GET", "/joined_rooms") == {"joined_rooms": []}
