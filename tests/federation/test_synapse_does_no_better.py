"""Limits that come from the protocol. Cairn and a stock Synapse are given the same input."""

import sqlite3
from contextlib import closing

from tests.federation.test_backlogs_on_synapse import never_seen, refuse_transactions
from tests.rigs.basics import need, q, until
from tests.rigs.members import Member, section
from tests.rigs.web import Listener, call


class Bystander(Listener):
    def respond(self, request):
        return 404, b"{}", "application/json"


def database_of(synapse):
    [path] = synapse.directory.rglob("synapse.db")
    return closing(sqlite3.connect(path, 60))


def test_a_stranger_picks_whom_a_server_asks(world):
    """Its keys are needed to judge a request. A profile needs no account, and is a signed query."""
    servers = world.cairn(), world.synapse()
    world.start()
    for server in servers:
        named, asked = Bystander(world), Bystander(world)
        claim = f'X-Matrix origin="{named.name}",key="ed25519:a",sig="{"A" * 86}"'
        call(server.port, "GET", "/_matrix/federation/v1/query/profile?user_id=x", None, claim)
        assert "/key/v2/server" in named.log[0].path
    call(server.port, "GET", f"/profile/{q(f'@_:{asked.name}')}")
    assert "/query/profile" in asked.log[0].path and asked.log[0].origin == server.server_name


def test_a_copy_that_a_proxy_kept_for_a_day_revives_a_device(world):
    """Synapse forgets a transaction's ID after a day, for which the test deletes its rows."""
    homes, away = (world.cairn(), world.synapse()), world.gated(world.synapse())
    world.start()
    bob, copies = Member(away, "bob"), {}

    def lists(*members):
        return bob.devices_of(members[0].id) == sorted(member.device for member in members)

    def delivered(text):
        def found():
            sends = [each for each in away.gate.sends() if hasattr(each, "status")]
            return [each for each in sends if text.encode() in each.body]

        need(until(found), text)
        return found()[-1]

    def sign_in_and_out(ada):
        bob.join(room := ada.room(), ada.server)
        bob.ok("GET", f"/rooms/{q(room)}/members")  # Returns once Synapse has the whole state.
        need(until(lambda: lists(ada)), "the first device")
        for mark in "first", "second":  # After these, Synapse follows updates and fetches no list.
            ada.upload_keys(mark=(mark := f"{mark} of {ada.id}"))
            need(until(lambda mark=mark: mark in str(keys_of(ada))), "an ordinary update")
        delivered((phone := ada.another_device()).device)
        copies[ada, phone] = delivered(f"ed25519:{phone.upload_keys().device}")
        need(until(lambda: lists(ada, phone)), "the second device")
        phone.ok("POST", "/logout", {})
        need(until(lambda: lists(ada)), "the sign-out")

    def keys_of(member):
        return bob.ok("POST", "/keys/query", {"device_keys": {member.id: []}})

    def is_revived(members):
        with database_of(away) as database, database:
            database.execute("DELETE FROM received_transactions")
        return away.gate.respond(copies[members])[0] == 200 and lists(*members)

    for home in homes:
        sign_in_and_out(Member(home).upload_keys())
    for members in copies:  # It also has its answers in memory, for 30 s.
        assert until(lambda members=members: is_revived(members), 120)
    for ada, phone in copies:
        [room] = ada.ok("GET", "/joined_rooms")["joined_rooms"]
        need(not never_seen(bob, room, [ada.say(room)]), "a later message")
        assert lists(ada, phone)


def test_an_event_that_synapse_first_fetched_as_a_parent_is_found_only_by_paging(world):
    """One server's 15 messages have yet to reach Synapse when another's reply does.

    Synapse pulls the last ten, and fetches the one before them by itself.
    """
    homes = world.cairn(), world.synapse()
    third, away = world.cairn(), world.gated(world.synapse())
    world.start()
    sam, tom = Member(away, "sam"), Member(third, "tom")
    for home in homes:
        ada = Member(home, "ada")
        ada.join(room := sam.room(), away)
        need(not never_seen(sam, room, [ada.say(room)]), "her join")
        tom.join(room, away)
        need(not any(never_seen(each, room, [tom.say(room)]) for each in (sam, ada)), "his join")
        sam.sync()
        away.gate.rule = lambda request, name=home.server_name: (
            refuse_transactions(request) if request.origin == name else None
        )
        said = [ada.say(room) for _ in range(15)]
        need(not never_seen(tom, room, said), "the third server's copies")
        need(not never_seen(sam, room, [tom.say(room)]), "the reply")
        away.gate.open()
        sam.say(room)  # Its request ends the sender's back-off.
        need(not never_seen(sam, room, [ada.say(room)]), "her next message")
        if home is homes[0]:
            need(not never_seen(sam, room, said), "Cairn's repeats")
        synced = section(sam.sync(filter={"room": {"timeline": {"limit": 100}}}), "join", room)
        missed = [n for n, each in enumerate(said) if each not in str(synced["timeline"]["events"])]
        assert (missed, synced["timeline"]["limited"]) == ([4], True)
        assert set(said) <= {event["event_id"] for event in sam.history(room)}
