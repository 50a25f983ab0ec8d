"""A handshake's request is lost, late or unanswered. Both servers agree once the network heals."""

import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.rigs.basics import count, q, until
from tests.rigs.members import Member
from tests.rigs.servers import World


@pytest.fixture(scope="module")
def servers(tmp_path_factory, authority):
    world = World(tmp_path_factory.mktemp("agree"), authority)
    with world.cleanups:
        made = {"home": world.cairn(), "cairn": world.cairn(), "synapse": world.synapse()}
        for server in made.values():
            world.gated(server)
        world.start()
        yield made


@pytest.fixture
def home(servers):
    yield servers["home"]
    for server in servers.values():
        server.gate.open()


@pytest.fixture(params=["cairn", "synapse"])
def far(request, servers):
    return servers[request.param]


def members(*servers):
    return [Member(server, f"user{next(count)}") for server in servers]


def shown(member, room):
    """With a new filter each time, as Synapse caches a first sync."""
    reply = member.sync_since(filter={"room": {"timeline": {"not_types": [str(next(count))]}}})
    rooms = reply.get("rooms", {})
    return next((k for k in ("join", "invite", "knock") if room in rooms.get(k, {})), "leave")


def agree(member, witness, room, expected):
    def views():
        return shown(member, room), witness.membership(room, member.id)

    until(lambda: views() == (expected, expected), 60)
    assert views() == (expected, expected)


def time_out(server, part, is_taken=False, times=None, status=504):
    """Gives the requests that got that status, so that the test can deliver them late."""
    late, inside = [], threading.local()

    def rule(request):
        if part not in request.path or len(late) == times or vars(inside).pop("is_ours", False):
            return None
        late.append(request)
        if is_taken:
            inside.is_ours = True
            server.gate.respond(request)
            vars(inside).clear()
        return status

    server.gate.rule = rule
    return late


def post(member, room, verb, **body):
    return member.ask("POST", f"/rooms/{q(room)}/{verb}", body)[0]


def invited(host, *guests, version=None):
    room = host.room("private_chat", version)
    for guest in guests:
        host.do(room, "invite", guest.id)
        agree(guest, host, room, "invite")
    return room


@pytest.mark.parametrize("is_resident", [False, True])
def test_an_invite_whose_answer_is_lost_is_finished(home, far, is_resident):
    ada, bob, dan = members(home, far, far)
    room = invited(ada, bob)
    if is_resident:
        bob.join(room, home)
    time_out(far, "/v2/invite/", is_taken=True, times=1)
    assert post(ada, room, "invite", user_id=dan.id) == 502
    agree(dan, ada, room, "invite")
    dan.join(room, home)
    agree(dan, ada, room, "join")


def test_a_late_invite_bars_no_join(home, far):
    ada, bob, dan = members(home, far, far)
    bob.join(room := invited(ada, bob), home)
    late = time_out(far, "/v2/invite/", times=1)
    assert post(ada, room, "invite", user_id=dan.id) == 502
    assert post(ada, room, "invite", user_id=dan.id, reason="Again") == 200
    assert until(lambda: "reason" in bob.state_content(room, "m.room.member", dan.id))
    assert far.gate.respond(late[0])[0] == 200
    assert dan.try_join(room, home)[0] == 200


def test_a_late_invite_does_not_show_again(home, far):
    ada, dan = members(home, far)
    room, late = invited(ada), time_out(far, "/v2/invite/", times=1)
    assert post(ada, room, "invite", user_id=dan.id) == 502
    assert post(ada, room, "invite", user_id=dan.id) == 200
    dan.do(room, "leave")
    assert far.gate.respond(late[0])[0] == 200
    agree(dan, ada, room, "leave")


@pytest.mark.parametrize("first", ["is open", "has been finished"])
def test_an_invite_after_an_unheard_decline_is_shown(home, far, first):
    ada, dan = members(home, far)
    room = invited(ada)
    time_out(far, "/v2/invite/", is_taken=True)
    home.gate.rule = lambda request: 404 if "_leave/" in request.path else None
    assert post(ada, room, "invite", user_id=dan.id) == 502
    dan.do(room, "leave")
    far.gate.open()
    if first == "has been finished":
        assert until(lambda: ada.membership(room, dan.id) == "invite", 60)
    assert post(ada, room, "invite", user_id=dan.id) == 200
    agree(dan, ada, room, "invite")


@pytest.mark.parametrize("is_taken", [False, True])
def test_a_kick_cancels_an_open_invite_and_the_next_waits_for_the_withdrawal(home, far, is_taken):
    ada, dan = members(home, far)
    room, late = invited(ada), time_out(far, "/v2/invite/", is_taken)
    assert post(ada, room, "invite", user_id=dan.id) == 502
    assert post(ada, room, "kick", user_id=dan.id) == 200
    withdrawals = time_out(far, "/send/withdrawal-", is_taken)
    assert post(ada, room, "invite", user_id=dan.id) == 502
    far.gate.open()
    agree(dan, ada, room, "leave")
    assert post(ada, room, "invite", user_id=dan.id) == 200
    for request in late[0], withdrawals[0]:
        far.gate.respond(request)
    agree(dan, ada, room, "invite")


def test_a_withdrawal_waits_until_its_server_knows_that_it_is_out_of_the_room(home, far):
    ada, dan = members(home, far)
    dan.join(room := invited(ada, dan), home)
    dan.state(room)  # As in the next test.
    time_out(far, "/")
    ada.do(room, "kick", dan.id)
    assert post(ada, room, "invite", user_id=dan.id) == 502
    ada.do(room, "kick", dan.id)
    far.gate.rule = lambda each: 503 if each.is_send and "withdrawal" not in each.path else None
    assert post(ada, room, "invite", user_id=dan.id) == 429
    earlier = len(far.gate.log)
    far.gate.open()
    assert until(lambda: any("/withdrawal-" in each.path for each in far.gate.log[earlier:]), 60)
    agree(dan, ada, room, "leave")


@pytest.mark.parametrize("version", ["1", "12"])
@pytest.mark.parametrize("meanwhile", ["kick", "join and leave"])
def test_an_open_invite_that_the_room_overtakes_is_withdrawn(home, far, version, meanwhile):
    ada, dan = members(home, far)
    dan.join(room := invited(ada, dan, version=version), home)
    dan.state(room)  # Waits for the whole state. See `synapse-syncs-a-stale-join.md`.
    ada.do(room, "kick", dan.id)
    agree(dan, ada, room, "leave")
    ada.do(room, "invite", dan.id)
    time_out(far, "/v2/invite/")
    assert post(ada, room, "invite", user_id=dan.id, reason="Again") == 502
    if meanwhile == "kick":
        ada.do(room, "kick", dan.id)
    else:
        dan.join(room, home)
        dan.state(room)
        dan.do(room, "leave")
    agree(dan, ada, room, "leave")
    earlier = len(far.gate.log)
    far.gate.open()
    assert until(lambda: any("/withdrawal-" in each.path for each in far.gate.log[earlier:]))
    agree(dan, ada, room, "leave")


@pytest.mark.parametrize("version", ["1", "12"])
@pytest.mark.parametrize("is_taken", [False, True])
def test_a_join_that_times_out_is_finished_with_the_newest_state(home, far, version, is_taken):
    ada, fay = members(home, far)
    room, late = invited(fay, ada, version=version), time_out(far, "/send_join/", is_taken)
    assert ada.try_join(room, far)[0] == 502
    fay.put_state(room, "m.room.topic", {"topic": "Meanwhile"})
    far.gate.open()
    agree(ada, fay, room, "join")
    assert until(lambda: ada.state_ids(room) == fay.state_ids(room))
    ada.do(room, "leave")
    agree(ada, fay, room, "leave")
    far.gate.respond(late[0])
    agree(ada, fay, room, "leave")


def test_a_member_who_is_kicked_while_half_joined_is_not_joined_here(home, far):
    ada, fay = members(home, far)
    room = invited(fay, ada)
    time_out(far, "/send_join/", is_taken=True)
    assert ada.try_join(room, far)[0] == 502
    fay.do(room, "kick", ada.id)
    far.gate.open()
    agree(ada, fay, room, "leave")


def refused_join(far, member, room, bar):
    """A request that is still on its way, though its repeat has been refused."""
    late = time_out(far, "/send_join/")
    assert member.try_join(room, far)[0] == 502
    bar()
    far.gate.open()
    assert member.try_join(room, far)[0] == 403
    last_look = f"/make_leave/{q(room)}"
    assert until(lambda: any(last_look in each.path for each in far.gate.log))
    return late[0]


def test_a_join_that_a_ban_refused_is_not_taken_after_the_unban(home, servers):
    ada, fay = members(home, far := servers["cairn"])
    room = fay.room()
    late = refused_join(far, ada, room, lambda: fay.do(room, "ban", ada.id))
    fay.do(room, "unban", ada.id)
    assert far.gate.respond(late)[0] == 403
    agree(ada, fay, room, "leave")


def test_a_kick_ends_a_forbidden_invite_that_hid_an_earlier_one(home, far):
    ada, zoe, dan = members(home, home, far)
    zoe.join(room := invited(ada, zoe, dan))

    def ban_the_inviter(request):
        if "/v2/invite/" in request.path:
            ada.do(room, "ban", zoe.id)

    far.gate.rule = ban_the_inviter
    assert post(zoe, room, "invite", user_id=dan.id) == 403
    assert ada.membership(room, zoe.id) == "ban"
    agree(dan, ada, room, "invite")
    ada.do(room, "kick", dan.id)
    agree(dan, ada, room, "leave")


@pytest.mark.parametrize("is_taken", [False, True])
def test_a_leave_ends_a_join_that_timed_out(home, far, is_taken):
    ada, fay = members(home, far)
    room, late = fay.room(), time_out(far, "/send_", is_taken)
    assert ada.try_join(room, far)[0] == 502
    ada.do(room, "leave")
    far.gate.open()
    agree(ada, fay, room, "leave")
    far.gate.respond(late[0])
    agree(ada, fay, room, "leave")


def test_a_knock_whose_answer_is_lost_is_finished(home, far):
    ada, fay = members(home, far)
    fay.put_state(room := invited(fay), "m.room.join_rules", {"join_rule": "knock"})
    time_out(far, "/send_knock/", is_taken=True, times=1)
    assert ada.ask("POST", f"/knock/{q(room)}?via={far.server_name}", {})[0] == 502
    agree(ada, fay, room, "knock")


@pytest.mark.parametrize("step", ["/make_leave/", "/send_leave/"])
def test_a_decline_stands_though_another_member_joins(home, far, step):
    ada, zoe, fay = members(home, home, far)
    room = invited(fay, ada, zoe)
    time_out(far, step)
    ada.do(room, "leave")
    zoe.join(room, far)
    assert shown(ada, room) == "leave"
    if step == "/send_leave/":
        assert post(ada, room, "join") == 502
        far.gate.open()
    agree(ada, fay, room, "leave")
    agree(ada, zoe, room, "leave")


@pytest.mark.parametrize("version", ["1", "11"])
def test_a_late_decline_undoes_no_join_after_a_new_invite(home, far, version):
    ada, fay = members(home, far)
    room, late = invited(fay, ada, version=version), time_out(far, "/send_leave/")
    ada.do(room, "leave")
    assert post(fay, room, "invite", user_id=ada.id, reason="Please") == 200
    assert ada.try_join(room, far)[0] == 502
    far.gate.open()
    if ada.try_join(room, far)[0] == 403:  # Version 1 may let the decline end both invites.
        assert (version, fay.membership(room, ada.id)) == ("1", "leave")
        fay.do(room, "invite", ada.id)
        ada.join(room, far)
    far.gate.respond(late[0])
    agree(ada, fay, room, "join")


def test_the_same_invite_before_a_decline_arrives_ends_on_both_sides(home, far):
    """The room's server makes no event for it. See `docs/limits.md`."""
    ada, fay = members(home, far)
    room = invited(fay, ada)
    time_out(far, "/send_leave/")
    ada.do(room, "leave")
    fay.do(room, "invite", ada.id)
    far.gate.open()
    agree(ada, fay, room, "leave")
    fay.do(room, "invite", ada.id)
    agree(ada, fay, room, "invite")


def test_a_real_servers_preview_is_believed(home, far):
    ada, fay = members(home, far)
    room = invited(fay, ada, version="12")
    events = ada.sync_since()["rooms"]["invite"][room]["invite_state"]["events"]
    assert {"m.room.create", "m.room.join_rules"} <= {event["type"] for event in events}


@pytest.mark.parametrize("how", ["leave", "state"])
def test_a_leave_ends_a_join_whose_template_then_fails(home, far, how):
    """No event is made, so a request that must name one cannot succeed."""
    (ada, bob), asked, has_left = members(home, far), threading.Event(), threading.Event()
    room = bob.room()

    def fail_later(request):
        if "/make_join/" not in request.path:
            return None
        asked.set()
        has_left.wait(60)
        return 503

    far.gate.rule = fail_later
    with ThreadPoolExecutor() as pool:
        join = pool.submit(ada.try_join, room, far)
        assert asked.wait(60)
        if how == "leave":
            status = post(ada, room, "leave")
        else:
            path = f"/rooms/{q(room)}/state/m.room.member/{q(ada.id)}"
            status, _ = ada.ask("PUT", path, {"membership": "leave"})
        has_left.set()
        assert (status, join.result()[0]) == (200 if how == "leave" else 403, 409)
    assert (shown(ada, room), bob.membership(room, ada.id)) == ("leave", None)


def test_a_knock_waits_for_the_leave_that_it_has_overtaken(home, far):
    ada, bob = members(home, far)
    ada.join(room := invited(bob, ada), far)
    bob.put_state(room, "m.room.join_rules", {"join_rule": "knock"})

    def was_refused():
        return any("/make_knock/" in each.path and each.status == 403 for each in far.gate.log)

    def hold_transactions(request):
        if request.is_send:
            until(was_refused)

    far.gate.log.clear()
    far.gate.rule = hold_transactions
    ada.do(room, "leave")
    assert ada.ask("POST", f"/knock/{q(room)}?via={q(far.server_name)}", {})[0] == 200
    agree(ada, bob, room, "knock")
