"""A real Synapse stores every event of a backlog, and other rooms do not wait for that."""

from tests.federation.test_replay_to_a_real_peer import has_written_off
from tests.rigs.basics import need, until
from tests.rigs.members import Member


def refuse_transactions(request):
    return 503 if request.is_send else None


def never_seen(member, room, event_ids):
    unseen = list(event_ids)

    def sees_all():
        while unseen and member.sees(room, unseen[0]):
            del unseen[0]
        return not unseen

    until(sees_all, 180)
    return [each for each in unseen if not member.sees(room, each)]


def lost_by_three_servers(world, rule):
    """They catch Synapse up at once, through a proxy that then follows `rule`."""
    homes = [world.cairn({"federation.patience": "1s"}) for _ in range(3)]
    away = world.gated(world.synapse())
    world.start()
    people, sam = [Member(home, "ada") for home in homes], Member(away, "sam")
    room = sam.room()
    for count, each in enumerate(people, 1):
        each.join(room, away)
        first = each.say(room)
        need(not any(never_seen(m, room, [first]) for m in (sam, *people[:count])), "the join")
    away.gate.rule, said = refuse_transactions, []
    for who in people * 4:
        said += [who.say(room) for _ in range(30)]
    need(until(lambda: all(map(has_written_off, homes)), 60), "the write-offs")
    away.gate.rule = rule
    sam.say(room)
    need(until(lambda: sam.sees(room, said[0]), 60), "its return")
    said += [who.say(room) for who in people * 15]
    return never_seen(sam, room, said)


def test_three_servers_catch_it_up_at_once_with_live_events_behind(world):
    assert lost_by_three_servers(world, lambda request: None) == []


def test_a_long_queue_reaches_one_that_shows_nothing_and_holds_no_other_room(world):
    home, away = world.cairn({"federation.patience": "10m"}), world.gated(world.synapse())
    world.start()
    ada, sam = Member(home, "ada"), Member(away, "sam")
    sam.join(busy := ada.room(), home)
    sam.join(quiet := ada.room(), home)
    need(not never_seen(sam, quiet, [ada.say(quiet)]), "the first message")
    away.gate.rule = refuse_transactions
    said = [ada.say(busy) for _ in range(500)]
    away.gate.rule = lambda request: 502 if "/v1/event/" in request.path else None
    need(until(lambda: sam.sees(busy, said[0])), "its return")
    assert never_seen(sam, quiet, [ada.say(quiet)]) == []
    assert not sam.sees(busy, said[len(said) // 2])
    assert never_seen(sam, busy, said) == []
