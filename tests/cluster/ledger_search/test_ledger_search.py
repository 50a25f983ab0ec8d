"""No order of events loses an acknowledged record, and the search notices when one can."""

import msgspec
import pytest

from cairn.cluster import directory
from cairn.cluster.commit import ensembles, ledger_links, ledger_writer, round_sender
from cairn.move import state
from cairn.storage import ledger
from cairn.storage.ledger import Ledger
from tests.cluster.ledger_search.actors import Violation, stop_time
from tests.cluster.ledger_search.search import Scenario, Search

SCENARIOS = {
    "a takeover beside overlapping writes and an old disk": (
        Scenario(3, ("review write write", ""), restarts=1),
        {"2 acknowledged"},
    ),
    "every node restarts": (
        Scenario(3, ("review write",), restarts=3),
        {"1 acknowledged"},
    ),
    "a restarted member is replaced": (
        Scenario(3, ("review write write review",), restarts=2),
        {"2 acknowledged", "ensemble 1.1"},
    ),
    "a silent member is replaced during a takeover": (
        Scenario(3, ("review write review", ""), failures=1),
        {"1 acknowledged", "ensemble 1.1"},
    ),
    "two takeovers": (
        Scenario(3, ("review write", "", "")),
        {"1 acknowledged"},
    ),
    "the next owner writes too": (
        Scenario(3, ("review write", "review write")),
        {"ensemble 2.0"},
    ),
    "trimming frees the ledgers": (
        Scenario(3, ("review write trim write", ""), releases=1),
        {"2 acknowledged", "release"},
    ),
    "a node is declared lost": (
        Scenario(3, ("review write", ""), restarts=1, losses=1),
        {"1 acknowledged"},
    ),
    "a copy and a seal, with a late commit": (
        Scenario(3, ("review write copy write review write",), failures=1, seals=1),
        {"3 acknowledged", "ensemble 1.1", "seal"},
    ),
    "a copy and a seal during a takeover": (
        Scenario(3, ("review write copy", ""), seals=1),
        {"1 acknowledged", "seal"},
    ),
    "a handover frees the ledgers, and one has an old disk": (
        Scenario(3, ("review write prepare write leave",), releases=1, restarts=1, settled=2),
        {"2 acknowledged", "release"},
    ),
    "a handover with a late call": (
        Scenario(3, ("review write prepare write leave",), failures=1, settled=2),
        {"2 acknowledged"},
    ),
    "a takeover during a handover": (
        Scenario(3, ("review write write prepare leave", ""), settled=2),
        {"2 acknowledged"},
    ),
    "a handover is called off": (
        Scenario(3, ("review write write prepare trim review",), failures=1, releases=1, settled=2),
        {"2 acknowledged", "release", "ensemble 1.1"},
    ),
    "an even number of nodes": (
        Scenario(4, ("review write",), restarts=3, losses=1),
        {"1 acknowledged"},
    ),
    "five nodes and a takeover": (
        Scenario(5, ("review write", ""), restarts=1),
        {"1 acknowledged"},
    ),
    "five nodes, of which two are lost or old": (
        Scenario(5, ("review write",), restarts=2, losses=2),
        {"1 acknowledged"},
    ),
    "five nodes and a spare that takes a member's place": (
        Scenario(5, ("review write review",), failures=1, restarts=1),
        {"1 acknowledged", "ensemble 1.1"},
    ),
    "exchanged rounds overlap beside a takeover": (
        Scenario(3, ("review tick tick", "")),
        {"2 acknowledged", "exchanged"},
    ),
    "an exchanged round meets a takeover and an old disk": (
        Scenario(3, ("review tick", ""), restarts=1),
        {"1 acknowledged", "exchanged"},
    ),
    "calls follow an exchanged round during a takeover": (
        Scenario(3, ("review tick silence", "")),
        {"1 acknowledged", "exchanged"},
    ),
    "a member is replaced, and another has missed an exchanged round": (
        Scenario(3, ("review tick write drain",)),
        {"2 acknowledged", "exchanged", "ensemble 1.1"},
    ),
    "gaps are filled beside a restart and a silent ledger": (
        Scenario(3, ("review tick drain",), restarts=1, failures=1),
        {"1 acknowledged", "exchanged", "ensemble 1.1"},
    ),
    "five nodes, and a spare joins after an exchanged round": (
        Scenario(5, ("review tick drain",)),
        {"1 acknowledged", "exchanged", "ensemble 1.1"},
    ),
}


@pytest.mark.parametrize("name", SCENARIOS)
def test_no_acknowledged_record_is_lost_and_the_shard_can_open(name, monkeypatch):
    scenario, expected = SCENARIOS[name]
    search = Search(scenario, stop_time(monkeypatch))
    print(search.run(), "states")
    assert search.seen >= expected


def no_fence(monkeypatch):
    def only_read(self, *args):
        return ledger.Testimony(self.boot, self.files.read(*args))

    monkeypatch.setattr(Ledger, "fence", only_read)


def trusting_a_restarted_ledger(monkeypatch):
    is_enough = ensembles.is_enough

    def whatever_its_boot(ensemble, boots, most_bad_disks):
        return is_enough(ensemble, {node: ensemble.members[node] for node in boots}, most_bad_disks)

    monkeypatch.setattr(ensembles, "is_enough", whatever_its_boot)


def never_trusting_a_restarted_ledger(monkeypatch):
    def only_unrestarted(ensemble, boots, _):
        return len(ensemble.members.items() - boots.items()) < ensemble.needed

    monkeypatch.setattr(ensembles, "is_enough", only_unrestarted)


def one_acknowledgement_too_few(monkeypatch):
    crew, send = ledger_links.Crew, ledger_links.Crew.send
    monkeypatch.setattr(crew, "send", lambda c, *rest: send(crew(c.links, c.needed - 1), *rest))


def no_guard_at_the_seal(monkeypatch):
    change = state.Change

    def unguarded(expect, *rest):
        return change([each for each in expect if each[0] != directory.ensemble_key(0)], *rest)

    monkeypatch.setattr(state, "Change", unguarded)


def a_restart_keeps_its_boot(monkeypatch):
    append = Ledger.append
    monkeypatch.setattr(Ledger, "append", lambda self, _, *rest: append(self, self.boot, *rest))


def a_new_member_gets_no_old_records(monkeypatch):
    monkeypatch.setattr("cairn.cluster.commit.owned_shard.OwnedShard.unlogged", lambda self: [])


def releasing_one_record_too_many(monkeypatch):
    release = Ledger.release
    monkeypatch.setattr(
        Ledger, "release", lambda self, heads: release(self, {s: n + 1 for s, n in heads.items()})
    )


def a_deposed_owner_may_enrol(monkeypatch):
    commit = directory.commit_for_certain

    def unguarded(log, change):
        guards = [each for each in change.expect if each[0] != directory.tenure_key(0)]
        return commit(log, msgspec.structs.replace(change, expect=guards))

    monkeypatch.setattr(directory, "commit_for_certain", unguarded)


def a_prepared_owner_leaves_without_its_last_records(monkeypatch):
    def leave(log, owned):
        return ensembles.dissolve(log, 0, owned.tenure, owned.ensemble, owned.logged_head, [])

    monkeypatch.setattr(ledger_writer, "leave_ledgers", leave)


def records_in_flight_count_as_copied(monkeypatch):
    async def copy(log, owned):
        await copy_to_log(log, owned)
        if owned.in_flight:
            owned.logged_sequence = owned.in_flight[-1].entry.sequence

    copy_to_log = ledger_writer.copy_to_log
    monkeypatch.setattr(ledger_writer, "copy_to_log", copy)


def an_old_member_is_taken_to_have_every_round(monkeypatch):
    monkeypatch.setattr(Ledger, "held_through", lambda *_: 99)


def a_gap_is_overlooked(monkeypatch):
    def newest(self, shard, epoch, after):
        return max(self.files.written(shard, epoch), default=after)

    monkeypatch.setattr(Ledger, "held_through", newest)


def the_exchange_counts_one_too_few(monkeypatch):
    send = round_sender.RoundSender.send

    def hasty(self, crew, *rest):
        send(self, ledger_links.Crew(crew.links, crew.needed - 1), *rest)

    monkeypatch.setattr(round_sender.RoundSender, "send", hasty)


def the_exchange_keeps_quiet_about_fences(monkeypatch):
    hear = round_sender.RoundSender._on_landed
    monkeypatch.setattr(
        round_sender.RoundSender, "_on_landed", lambda self, *rest: hear(self, 0, 0, rest[2][:8])
    )


MISSED = "a member is replaced, and another has missed an exchanged round"
LOST, STUCK = "can be lost", "cannot open"


@pytest.mark.parametrize(
    ("plant", "name", "complaint"),
    [
        (no_fence, "two takeovers", LOST),
        (trusting_a_restarted_ledger, "every node restarts", LOST),
        (never_trusting_a_restarted_ledger, "every node restarts", STUCK),
        (one_acknowledgement_too_few, "five nodes and a takeover", LOST),
        (no_guard_at_the_seal, "a copy and a seal, with a late commit", LOST),
        (a_restart_keeps_its_boot, "a node is declared lost", LOST),
        (a_new_member_gets_no_old_records, "a restarted member is replaced", LOST),
        (releasing_one_record_too_many, "trimming frees the ledgers", LOST),
        (a_deposed_owner_may_enrol, "the next owner writes too", LOST),
        (a_prepared_owner_leaves_without_its_last_records, "a handover with a late call", LOST),
        (records_in_flight_count_as_copied, "a takeover during a handover", LOST),
        (an_old_member_is_taken_to_have_every_round, MISSED, LOST),
        (a_gap_is_overlooked, MISSED, LOST),
        (the_exchange_counts_one_too_few, MISSED, LOST),
        (the_exchange_keeps_quiet_about_fences, "exchanged rounds overlap beside a takeover", LOST),
    ],
)
def test_a_planted_fault_is_found(plant, name, complaint, monkeypatch):
    plant(monkeypatch)
    with pytest.raises(Violation, match=complaint):
        Search(SCENARIOS[name][0], stop_time(monkeypatch)).run()
