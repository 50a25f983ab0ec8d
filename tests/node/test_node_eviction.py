"""A node that stays down is rebuilt on the others with no operator, and may come back."""

from asyncio import to_thread
from types import SimpleNamespace

import pytest

from cairn.cluster.deployment.access import Access
from cairn.cluster.deployment.health import Health
from cairn.cluster.deployment.home import Home
from cairn.cluster.deployment.reports import Absences
from cairn.cluster.deployment.roster_edits import edit_roster
from cairn.cluster.roster import NodeEntry, Roster
from cairn.node.eviction import is_due, obstacle_to, with_evictions
from cairn.services.budget.outage import (
    counted_on,
    wait_before_cutting_s,
    with_more_room,
    with_warning,
)
from cairn.services.budget.policy import Gauge
from tests.node.notes import Notes, healthy, says, status_when

DAY_S = 24 * 3600


def is_whole(count):
    return lambda status: status["healthy"] and len(status["nodes"]) == count


async def test_the_others_then_survive_one_more_loss_and_take_it_back(start_cairn):
    server = start_cairn(nodes=5, shards=2, settings={"eviction.after": "4s"})
    notes = await Notes(server).register(4)
    killed, paused, third, *_ = server.nodes()
    while not notes.saved or not any(killed.directory.glob("vault/[!.]*/*")):
        await notes.write(padding=20_000)
    (stale := killed.directory / "engines" / "stale").touch()
    server.kill(killed)
    server.pause(paused)
    status = await status_when(server, lambda s: is_whole(3)(s) and s["can_lose"] == 1)
    assert says(f"{killed.name} was down for long")(status)

    server.erase(third)
    await notes.check()
    await notes.write()
    await status_when(server, says("Fewer than 3 storage nodes would be left"))
    server.restart(third)
    await healthy(server)
    server.restart(killed)
    server.resume(paused)
    await status_when(server, lambda s: is_whole(5)(s) and s["can_lose"] == 2)
    assert not stale.exists()
    await notes.check()


async def test_a_return_calls_it_off_and_the_operators_commands_still_work(start_cairn):
    server = start_cairn(nodes=4, shards=4)
    notes = await Notes(server).register(4)
    await notes.write()
    access, name = Access(Home(server.data)), server.nodes()[-1].name

    async def evict():
        await edit_roster(access, lambda roster: with_evictions(roster, [name], is_leaving=True))

    await evict()
    await status_when(server, lambda s: is_whole(4)(s) and not says("was down")(s))
    await status_when(server, lambda status: status["nodes"][-1]["shards"] > 0)
    for command, count in [(["replace"], 4), (["remove", "--yes"], 3)]:
        server.kill(server.nodes()[-1])
        await evict()
        await status_when(server, is_whole(3))
        await to_thread(server.run, "node", *command, name)
        assert not says("was down")(await status_when(server, is_whole(count)))
    assert not (server.data / "nodes" / name).exists()
    await access.close()
    await notes.check()


def test_it_is_due_after_a_day_or_once_the_outage_is_about_to_stop_sends():
    calm, spent = Gauge(100, 60, normal=50, outage=10), Gauge(100, 90, normal=50, outage=10)
    assert is_due({"a": DAY_S}, DAY_S, calm) and is_due({"a": 60}, DAY_S, spent)
    assert not is_due({"a": DAY_S, "b": 60}, DAY_S, calm)
    assert not is_due({"a": 20}, DAY_S, spent)
    assert not is_due({"a": 600}, DAY_S, Gauge(100, 87, normal=80, outage=10))
    assert not is_due({"a": DAY_S}, 0, spent)


@pytest.mark.parametrize(
    ("free_bytes", "findings", "reason"),
    [
        (10**10, {}, ""),
        (10**9, {}, "of free disk on a, b, c"),
        (10**10, {"unreadable": {0: "blob"}}, "readable"),
        (10**10, {"unrepaired": 1}, "readable"),
        (10**10, {"view": SimpleNamespace(seal=b"sealed")}, "not serving"),
    ],
)
def test_it_does_not_begin_where_it_could_do_harm(free_bytes, findings, reason):
    roster = Roster(1, [NodeEntry(name, name, 7400, 8008, 8448) for name in "abcd"])
    reports = dict.fromkeys("abc", SimpleNamespace(free_bytes=free_bytes)) | {"d": None}
    usual = {"view": SimpleNamespace(seal=None, is_served=lambda: True), "unrepaired": 0}
    health = Health(roster, reports, recorded_disks={"d": {"vault": 10**10}}, **usual | findings)
    found = obstacle_to(["d"], health)
    assert reason in found if reason else not found


def test_a_disk_is_written_off_before_history_pays_and_both_end_with_the_absence():
    absences = with_more_room(Absences({"a": 60, "b": 20}), 60, 20, 5)
    assert (absences.written_off, absences.parity_cost) == (["a"], 0)
    costs = [(absences := with_more_room(absences, DAY_S, 20, 5)).parity_cost for _ in range(5)]
    assert costs == pytest.approx([1.77, 1.87, 1.99, 2, 2], abs=0.01)
    assert counted_on(absences, ["a"], 2) == Absences({"a": 62}, "", ["a"], 2)
    assert counted_on(absences, ["b"], 2) == Absences({"b": 22})


@pytest.mark.parametrize("eviction_after_s", [600, DAY_S])
@pytest.mark.parametrize("min_age_s", [DAY_S, 90 * DAY_S])
def test_history_pays_only_after_a_day_and_a_warning(eviction_after_s, min_age_s):
    wait_s = wait_before_cutting_s(eviction_after_s, min_age_s)

    def is_cut(**seconds):
        return with_more_room(Absences(seconds, "", list(seconds)), 60, wait_s, 5).parity_cost > 0

    def is_warned(seconds, written_off):
        absences = with_warning(Absences({"a": seconds}, "", written_off), wait_s)
        return absences.cut_after_s == DAY_S

    assert [is_cut(a=DAY_S - 2), is_cut(a=DAY_S, b=120), is_cut(a=DAY_S)] == [False, False, True]
    assert not is_warned(120, [])
    assert is_warned(120, ["a"])
    assert is_warned(DAY_S / 2, [])
