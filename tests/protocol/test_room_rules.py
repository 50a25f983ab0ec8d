"""Auth on malformed content, what resolution reads, ACLs, visibility and local checks."""

import dataclasses

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from cairn.protocol.acl import ServerAcl
from cairn.protocol.canonical import decode_json
from cairn.protocol.errors import MatrixError
from cairn.protocol.events import sign_event
from cairn.protocol.local_checks import check_local_event
from cairn.protocol.names import POWER_LEVELS_KEY
from cairn.protocol.resolution import resolve
from cairn.protocol.visibility import server_may_see, user_may_see, visibility_of
from cairn.rooms.acls import server_allowed
from tests.oracle.graphs import VERSIONS
from tests.oracle.synapse_oracle import Oracle
from tests.protocol.json_strategies import SEEDED, contents
from tests.protocol.scripted_room import ALICE, BOB, KEY, OTHER_KEY, ScriptedRoom

odd_events = st.tuples(
    st.sampled_from([ALICE, ALICE, BOB]),
    st.sampled_from(["power_levels"] * 3 + ["member"] * 3 + ["join_rules", "redaction", "aliases"]),
    st.sampled_from(["", "", "", ALICE, BOB, BOB, "a.test", None]),
    contents,
    st.sampled_from(["join", "invite", "leave", "ban", "knock"]),
)


@settings(SEEDED, max_examples=500)
@given(st.sampled_from(VERSIONS), st.lists(odd_events, min_size=3, max_size=6))
def test_verdicts_on_malformed_content_equal_synapses(version, events):
    room, oracle = ScriptedRoom(version), Oracle(version)
    room.join(BOB)

    def synapse_allows(event):
        json = sign_event(sign_event(event.json, room.version, KEY), room.version, OTHER_KEY)
        return oracle.add(decode_json(json)) not in oracle.rejected

    assert all(map(synapse_allows, room.events.values()))
    for sender, kind, state_key, content, membership in events:
        # Whether the authoriser signed is decided before auth, when the event is parsed.
        content = {"membership": membership, **content, "join_authorised_via_users_server": ALICE}
        what = (sender, "m.room." + kind, state_key, content)
        reason = room.refusal(*what)
        assert (reason is None) == synapse_allows(room.build(*what)), (reason, what)
        if reason is None:
            room.send(*what)


@pytest.mark.parametrize(
    ("version", "sender", "content"),
    [
        ("10", ALICE, {"room_version": "10"}),
        ("10", BOB, {"creator": BOB}),
        ("12", ALICE, {"room_version": "99"}),
        ("12", ALICE, {"room_version": []}),
        ("12", ALICE, {"additional_creators": BOB}),
        ("12", ALICE, {"additional_creators": ["bob"]}),
    ],
)
def test_bad_create_events_are_rejected(version, sender, content):
    room = ScriptedRoom(version)
    good = (ALICE, "m.room.create", "", {"creator": ALICE})
    assert "parents" in room.refusal(*good)
    room.tips = []
    assert room.refusal(*good) is None
    assert room.refusal(sender, "m.room.create", "", content)


def test_an_auth_event_from_another_room_gives_no_power():
    room, other = ScriptedRoom("12"), ScriptedRoom("11")
    join = other.join(BOB)
    room.events[join.event_id], room.state[join.key] = join, join.event_id
    assert "another room" in room.refusal(BOB, "m.text", None, {})


def test_wide_identifiers_are_rejected_not_dropped_before_version_11():
    assert "255 bytes" in ScriptedRoom("10").refusal(ALICE, "é" * 200, None, {})


def topic_conflict(room):
    """Two topics set under different power levels. Gives the later one and what to resolve."""
    first = room.send(ALICE, "m.room.topic", "", {"topic": "first"})
    room.set_levels(ban=1)
    second = room.send(ALICE, "m.room.topic", "", {"topic": "second"})
    return second, {second.key: [first.event_id, second.event_id]}


@pytest.mark.parametrize("version", ["1", "10", "12"])
def test_resolution_reads_neither_the_members_nor_the_old_power_levels(version):
    room = ScriptedRoom(version)
    for number in range(300):
        room.join(f"@user{number}:a.test")
        room.set_levels(kick=number % 50)
    winner, conflicted = topic_conflict(room)
    read, ticks = set(), []
    source = dataclasses.replace(
        room.source,
        get_event=lambda event_id: read.add(event_id) or room.events[event_id],
        tick=lambda: ticks.append(1),
    )
    changes = resolve(source, conflicted, room.state.get, [room.state[POWER_LEVELS_KEY]])
    assert changes == {winner.key: winner.event_id}
    assert ticks and len(read) < 12


def test_resolution_never_skips_a_missing_event():
    room = ScriptedRoom("10")
    winner, conflicted = topic_conflict(room)
    del room.events[winner.event_id]
    with pytest.raises(KeyError):
        resolve(room.source, conflicted, room.state.get, [])


def test_a_rejected_event_in_a_peers_state_never_wins():
    room = ScriptedRoom("10")
    later, conflicted = topic_conflict(room)
    source = dataclasses.replace(room.source, is_rejected=later.event_id.__eq__)
    assert resolve(source, conflicted, room.state.get, []) == {later.key: conflicted[later.key][0]}


def test_unbanning_takes_the_ban_level_as_well_as_the_kick_level():
    room = ScriptedRoom()
    room.join(BOB)
    room.send(ALICE, "m.room.member", "@eve:b.test", {"membership": "ban"})
    unban = (BOB, "m.room.member", "@eve:b.test", {"membership": "leave"})
    room.set_levels(users={BOB: 50}, ban=51)
    assert "unban" in room.refusal(*unban)
    room.set_levels(users={BOB: 50}, ban=50)
    assert room.refusal(*unban) is None


def test_server_acls():
    deny = ["Evil.test", "*.evil.test", "b?d.*", "[x]", 7]
    acl = ServerAcl({"allow": ["*"], "deny": deny, "allow_ip_literals": False})
    for name in ("good.test", "notevil.test", "evil.test.org", "x", "baad.test"):
        assert acl.allows(name)
    for name in (
        "evil.test:8448",
        "EVIL.test",
        "a.b.evil.test",
        "bad.test",
        "192.0.2.1:1",
        "[::1]",
    ):
        assert not acl.allows(name)
    assert ServerAcl({"allow": ["*"], "deny": ["*a" * 40 + "b"]}).allows("a" * 250)
    assert server_allowed(None, "a.test")
    assert not server_allowed(ScriptedRoom().build(ALICE, "m.room.server_acl", "", {}), "a.test")


@pytest.mark.parametrize(
    ("visibility", "seen_by"),
    [
        ("world_readable", {"stranger", "later member", "invitee", "member"}),
        ("shared", {"later member", "member"}),
        ("invited", {"invitee", "member"}),
        ("joined", {"member"}),
    ],
)
def test_history_visibility(visibility, seen_by):
    event = ScriptedRoom().build(ALICE, "m.text", None, {})
    viewers = {
        "stranger": (None, False),
        "later member": (None, True),
        "invitee": ("invite", False),
        "member": ("join", False),
    }
    assert seen_by == {
        name
        for name, (membership, later) in viewers.items()
        if user_may_see(event, BOB, visibility, membership, joined_later=later)
    }
    assert server_may_see(visibility, ["leave"]) == ("later member" in seen_by)
    assert server_may_see(visibility, ["leave", "invite"]) == (visibility != "joined")


def test_an_event_that_changes_visibility_is_seen_from_either_side():
    room = ScriptedRoom()
    assert user_may_see(room.join(BOB), BOB, "joined", None, joined_later=True)
    assert not user_may_see(room.join(ALICE), BOB, "joined", None, joined_later=True)
    opened = room.build(ALICE, "m.room.history_visibility", "", {"history_visibility": "shared"})
    assert user_may_see(opened, BOB, "joined", None, joined_later=True)
    odd = room.build(ALICE, "m.room.history_visibility", "", {"history_visibility": []})
    assert visibility_of(odd) == visibility_of(None) == "shared"


@pytest.mark.parametrize(
    "what",
    [
        ("m.room.message", None, {"body": 1, "msgtype": "m.text"}),
        ("m.text", None, {"m.mentions": {"user_ids": BOB}}),
        ("m.room.member", "bob", {"membership": "invite"}),
        ("m.room.name", None, {"name": "x"}),
        ("m.room.power_levels", "", {"ban": "50"}),
        ("m.room.power_levels", "", {"users": {ALICE: 100}}),
        ("m.room.redaction", None, {}),
        ("m.room.server_acl", "", {"allow": ["b.test"]}),
    ],
)
def test_harmful_local_events_are_refused(what):
    room = ScriptedRoom()
    for event in room.events.values():
        check_local_event(event, room.version, room.create)
    with pytest.raises(MatrixError) as caught:
        check_local_event(room.build(ALICE, *what), room.version, room.create)
    assert caught.value.status == 400
