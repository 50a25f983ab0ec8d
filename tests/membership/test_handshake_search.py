"""Whatever the network does, both servers agree once it heals."""

import pytest
from msgspec.structs import replace

from cairn.rooms.membership import machine
from cairn.rooms.membership.machine import Drafted, GaveUp, Heard, Outcome, Row
from tests.membership.search import (
    AnswerSearch,
    InviteSearch,
    MemberSearch,
    RevivalSearch,
    Violation,
)


@pytest.fixture(autouse=True)
def few_joins(monkeypatch):
    monkeypatch.setattr(machine, "MAX_JOINS", 2)


@pytest.mark.parametrize(
    ("first", "join_rule"), [("invite", "invite"), ("leave", "public"), ("leave", "knock")]
)
@pytest.mark.parametrize("search", [MemberSearch, RevivalSearch])
def test_a_members_handshakes(search, first, join_rule):
    worlds = search(first, 2, join_rule).run()
    assert len({world.there.membership for world in worlds if world.row.is_settled}) > 1


@pytest.mark.parametrize(("wishes", "revives"), [(5, False), (4, True)])
def test_our_invites(wishes, revives):
    worlds = InviteSearch(wishes, revives).run()
    assert any(world.there.event_id.endswith("-") for world in worlds)


@pytest.mark.parametrize(("first", "join_rule"), [("invite", "public"), ("leave", "knock")])
def test_only_a_request_for_another_membership_is_a_conflict(first, join_rule):
    worlds = AnswerSearch(first, 2, join_rule).run()
    late = {request[2] for world in worlds if world.row.is_empty for request in world.requests}
    assert late == {False, True}


def test_it_finds_clients_that_are_forgotten_with_their_wish(monkeypatch):
    monkeypatch.setattr(AnswerSearch, "stored", lambda _, row: Row() if row.is_empty else row)
    with pytest.raises(Violation, match="wrong answer"):
        AnswerSearch("leave", 2, "public").run()


def forget_on_giving_up(row, seen):
    return (replace(row, signed=None) if isinstance(seen, GaveUp) else row), seen


def sign_any_template(row, seen):
    return row, replace(seen, turn=row.turn) if isinstance(seen, Drafted) else seen


def forget_repeats(row, seen):
    is_repeat = isinstance(seen, Heard) and seen.outcome is Outcome.REPEATING
    return row, replace(seen, event_id="") if is_repeat else seen


def forget_strays(row, seen):
    return (replace(row, strays=()) if isinstance(seen, GaveUp) else row), seen


def trust_refusals(row, seen):
    return replace(row, watched=()), seen


def trust_knocks(row, seen):
    return replace(row, doubt=None), seen


@pytest.mark.parametrize(
    "flaw", [forget_on_giving_up, sign_any_template, forget_repeats, forget_strays]
)
def test_the_search_finds_a_broken_rule(monkeypatch, flaw):
    step = machine.step
    monkeypatch.setattr(machine, "step", lambda row, seen: step(*flaw(row, seen)))
    with pytest.raises(Violation):
        MemberSearch("invite", 2, "invite").run()


@pytest.mark.parametrize("flaw", [trust_refusals, trust_knocks])
def test_it_finds_a_verdict_that_is_trusted(monkeypatch, flaw):
    step = machine.step
    monkeypatch.setattr(machine, "step", lambda row, seen: step(*flaw(row, seen)))
    with pytest.raises(Violation):
        RevivalSearch("leave", 1, "knock").run()


def test_it_finds_a_join_that_a_decline_would_void(monkeypatch):
    monkeypatch.setattr(machine, "open_leave", lambda row: None)
    with pytest.raises(Violation, match="void"):
        MemberSearch("invite", 2, "invite").run()


def test_it_finds_a_ban_that_no_withdrawal_follows(monkeypatch):
    monkeypatch.setattr(machine, "_with_stray", lambda row, event_id: row)
    with pytest.raises(Violation):
        InviteSearch(2).run()


def test_it_finds_a_refused_invite_that_is_withdrawn_only_once(monkeypatch):
    step = machine.step
    monkeypatch.setattr(machine, "step", lambda row, seen: step(replace(row, reminders=()), seen))
    with pytest.raises(Violation):
        InviteSearch(1, revives=True).run()
