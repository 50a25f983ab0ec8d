"""The workloads' checks, shown to catch each fault that they are there for."""

import random

import pytest

from sim.workloads.bench import search
from sim.workloads.content import room_key
from sim.workloads.marker import fingerprint, write_marker
from sim.workloads.reconcile import reconcile
from sim.workloads.report import report
from sim.workloads.spec import Stage
from sim.workloads.tally import Fate, Histogram, Issued, PushesDue, Tally, combine
from sim.workloads.witness import Witness

STAGE = Stage(number=3, rate=3, seconds=1, start=1000.0)
ROOM = "!room"
MEMBERS = [0, 5]
SERVER = 7


def event(number, sender, stage=STAGE.number):
    body = write_marker(stage, number, 0.5, [number - 1] if number else []) + " hello"
    return {"event_id": f"${number}", "room_id": ROOM, "sender": sender, "content": {"body": body}}


EVENTS = [event(0, "@a:far"), event(1, "@b:far"), event(2, "@c:target")]
LOCAL = {"room_id": ROOM, "sender": "@c:target", "content": {"body": write_marker(3, 2, 0.5, [])}}


def judge(timeline=EVENTS, pdus=(LOCAL,), member=MEMBERS[1], delay=0.1, offered=3, is_cut=False):
    """The report when one member gets `timeline`, in another process than the sender's."""
    sender, receiver = Witness(STAGE, Tally(), "target"), Witness(STAGE, Tally(), "target")
    digest = sum(fingerprint(e["event_id"], e["sender"], e["content"]["body"]) for e in EVENTS)
    fates = bytes([Fate.REMOTE, Fate.REMOTE, Fate.LOCAL])
    sender.tally.issued = {ROOM: Issued(fates, digest, MEMBERS, [SERVER])}
    sender.tally.count("offered", offered)
    sender.tally.generator_cpu_seconds = [0.1]
    sender.member_got(MEMBERS[0], ROOM, EVENTS, 1000.6)
    if is_cut:
        receiver.member_was_cut_off(member, ROOM)
    receiver.member_got(member, ROOM, timeline, 1000.5 + delay)
    for pdu in pdus:
        receiver.server_got(SERVER, pdu, 1000.6)
    sender.update_tally()
    receiver.update_tally()
    return report(STAGE, combine([sender.tally, receiver.tally]))


@pytest.mark.parametrize(
    ("user", "change", "verdicts"),
    [
        ("@d:target", {}, set()),
        ("@c:target", {}, {"pushed against the rules", "to a pusher"}),
        ("@e:target", {}, {"pushed to an outsider", "to a pusher"}),
        ("@d:target", {"event_id": "$x"}, {"pushed an event that nobody sent", "to a pusher"}),
    ],
)
def test_a_wrong_or_missing_push_is_caught(user, change, verdicts):
    witness, sent = Witness(STAGE, Tally(), "target"), EVENTS[2] | {"type": "m.room.message"}
    digest = fingerprint("$2", "@c:target", sent["content"]["body"])
    due = PushesDue(["@c:target", "@d:target"], [digest], (digest, "@c:target"))
    witness.gateway_got(user, sent | change)

    result = reconcile(combine([witness.tally, Tally(pushes_due={ROOM: due})]))
    result.wrong.add(witness.tally.wrong)
    assert {*result.wrong.counts, *result.undelivered.counts} == verdicts


@pytest.mark.parametrize("got", [[], EVENTS[:1]])
def test_a_cut_in_a_silent_room_is_no_event(got):
    witness = Witness(STAGE, Tally(), "target")
    witness.member_was_cut_off(MEMBERS[0], ROOM)
    witness.member_got(MEMBERS[0], ROOM, got, 1000.6)
    witness.update_tally()
    assert reconcile(witness.tally).wrong.counts == ({"events that nobody sent": 1} if got else {})


def test_a_faithful_server_passes():
    result = judge([event(0, "@a:far", stage=2), *EVENTS], pdus=[LOCAL, LOCAL])
    assert result["limits_held"]
    assert result["readable_per_second"] == 3
    assert result["fan_out"] == {"members": 2, "servers": 1}
    assert result["latency_ms"]["sync"]["p99"] == pytest.approx(100, rel=0.02)


@pytest.mark.parametrize(
    ("fault", "verdict"),
    [
        ({"timeline": [*EVENTS, EVENTS[2]]}, "synced twice"),
        ({"timeline": EVENTS[::-1]}, "child before parent at a member"),
        ({"timeline": EVENTS[::2]}, "child before parent at a member"),
        (
            {"timeline": EVENTS[1:], "is_cut": True},
            "child before parent at a member, who was told of a cut",
        ),
        ({"timeline": [*EVENTS[:2], EVENTS[2] | {"event_id": "$x"}]}, "altered ID, sender or text"),
        ({"timeline": [*EVENTS, event(3, "@a:far")]}, "events that nobody sent"),
        ({"member": 10}, "delivered to an outside member"),
    ],
)
def test_wrong_answers_are_named(fault, verdict):
    result = judge(**fault)
    assert verdict in result["wrong"]["counts"]
    assert not result["correct"]
    assert not result["limits_held"]


@pytest.mark.parametrize(
    ("fault", "readable", "undelivered"),
    [
        ({"timeline": EVENTS[:2]}, 2, {"to a member": 1}),
        ({"timeline": []}, 0, {"to a member": 3}),
        ({"pdus": []}, 3, {"to a server": 1}),
        ({"offered": 4}, 3, None),
    ],
)
def test_missing_events_fail_the_limits(fault, readable, undelivered):
    result = judge(**fault)
    assert result["events"]["readable"] == readable
    assert result["undelivered"].get("counts") == undelivered
    assert not result["complete"]
    assert not result["limits_held"]


def test_a_room_key_counts_once_and_only_at_its_own_device():
    edu = room_key(random.Random(1), STAGE.number, "@a:far", "@c:target", ["PHONE", "DESK"])
    bodies, witness = edu["content"]["messages"]["@c:target"], Witness(STAGE, Tally(), "target")
    witness.device_got("PHONE", bodies["DESK"])
    for device in ("PHONE", "DESK", "DESK"):
        witness.device_got(device, bodies[device])

    assert witness.tally.counts == {"to_device_received": 2}
    assert witness.tally.wrong.counts == {
        "to-device message at another device": 1,
        "to-device message synced twice": 1,
    }


def test_late_deliveries_fail_the_limits_and_lower_the_rate():
    result = judge(delay=1.5)
    assert result["complete"]
    assert not result["limits_held"]
    assert result["readable_per_second"] == 1.5
    assert result["longest_sync_s_by_minute"] == {"0": 1.5}


def test_quantiles_round_up_by_about_a_percent():
    rng = random.Random(1)
    samples = sorted(rng.lognormvariate(-3, 1) for _ in range(1000))
    histogram = Histogram()
    for sample in samples:
        histogram.record(sample)
    for fraction, exact in [(0.5, samples[499]), (0.99, samples[989]), (1.0, samples[999])]:
        assert exact <= histogram.quantile(fraction) <= exact * 1.011


@pytest.mark.parametrize("capacity", [30, 100, 777, 9000])
def test_search_closes_in_from_below(capacity):
    assert capacity / 1.1 <= search(lambda rate: rate <= capacity, 100, 0.1) <= capacity


def test_search_gives_up():
    assert search(lambda rate: False, 100, 0.1) is None
