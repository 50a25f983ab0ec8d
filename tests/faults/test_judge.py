"""Each check of the judge must bite: one real record is doctored in one way at a time."""

import copy

import pytest

from sim.promises.judge.verdict import judge
from sim.promises.readers import digest
from sim.promises.record import COMPACTED
from tests.faults.trials import record_of


@pytest.fixture(scope="module")
def honest(tmp_path_factory):
    return record_of(tmp_path_factory.mktemp("honest"), [lambda rig: rig.linger(8, 8)], nodes=1)


def first(record, kind, wanted=lambda entry: True):
    return next(filter(wanted, record[kind]))


def last_compacted_lookup(record):
    return next(entry for entry in reversed(record["looked_up"]) if entry["compacted"])


def look_up_emptied(**changes):
    """A server is given a compacted message without its text, beside the signed answer."""

    def doctor(record):
        sent = ids_sent(record)
        lookup = first(record, "looked_up", lambda e: e["compacted"] and e["id"] in sent)
        pdu = first(record, "event", lambda entry: entry["id"] == lookup["id"])["pdu"]
        emptied = {"as_peer": True, "digest": digest(pdu | {"content": {}})}
        record["looked_up"].append(lookup | emptied | changes)

    return doctor


def long_timeline(record):
    """Its first two events are parent and child, and no marked gap could hide the parent."""
    pdus = {entry["id"]: entry["pdu"] for entry in record["event"]}
    sent = {entry["id"]: entry["began"] for entry in reversed(record["sent"])}
    marked = {}

    def suits(entry):
        ids, view = [event_id for event_id, _ in entry["events"]], (entry["reader"], entry["room"])
        if entry["fill"] and (entry["fill"]["compacted"] or entry["fill"]["gaps"]):
            marked[view] = entry["at"]
        return (
            len(ids) > 1
            and ids[0] in sent
            and ids[0] in pdus[ids[1]]["prev_events"]
            and sent[ids[0]] > marked.get(view, 0)
        )

    return first(record, "synced", suits)["events"]


def acknowledge_a_ghost(record):
    record["sent"].append(first(record, "sent") | {"id": "$ghost", "name": "ghost"})


def change_the_state(record):
    first(record, "closed")["state"]["m.room.topic|"] = "$other"


def sync_a_key_that_is_not_there(record):
    state = first(record, "caught_up", lambda entry: entry["state"])["state"]
    next(iter(state.values()))["m.room.name|"] = "$other"


def change_old_state(record):
    first(record, "state_at")["state"].pop()


def say_plain_not_found(record):
    last_compacted_lookup(record)["compacted"] = None


def forge_the_answer(record):
    last_compacted_lookup(record)["compacted"]["signatures"] = {}


def end_history_silently(record):
    first(record, "history", lambda entry: entry["compacted"])["compacted"] = None


def drop_the_first_key(record):
    first(record, "last_keys")["keys"] = {}


def use_the_next_key_before_the_removal(record):
    first(record, "world")["keys"] = {}
    record["removal"].append({"at": first(record, "audit_began")["at"]})


def number_two_checkpoints_alike(record):
    twin = copy.deepcopy(last_compacted_lookup(record))
    twin["compacted"]["checkpoint"]["created_ts"] += 1
    record["looked_up"].append(twin)


def drop_the_first_checkpoint(record):
    first(record, "chain", lambda entry: len(entry["checkpoints"]) > 1)["checkpoints"].pop(0)


def cut_at_other_state(record):
    create = first(record, "event", lambda entry: entry["pdu"]["type"] == "m.room.create")
    checkpoint = {"number": 1000, "extremities": [create["id"]], "state_digest": "", "previous": ""}
    first(record, "chain", lambda e: e["room"] == create["room"])["checkpoints"].append(checkpoint)


def show_twice(record):
    events = long_timeline(record)
    events.append(events[0])


def show_the_child_first(record):
    events = long_timeline(record)
    events[0], events[1] = events[1], events[0]


def skip_an_event(record):
    long_timeline(record).pop(0)


def answer_a_repeat_anew(record):
    record["sent"][1]["name"] = first(record, "sent", lambda e: e["id"] != record["sent"][1]["id"])[
        "name"
    ]


def read_an_old_value(record):
    first(record, "read", lambda entry: entry["value"] > 1)["value"] = 0


def honour_a_dead_token(record):
    first(record, "barred")["got_in"] = True


def repeat_a_device_message(record):
    record["device_got"].append(first(record, "device_got", lambda e: "message_id" not in e))


def drop_a_device_message(record):
    record["device_got"].remove(first(record, "device_got", lambda e: "message_id" not in e))


def hand_out_a_key_again(record):
    record["claimed"].append(first(record, "claimed", lambda entry: entry["keys"]))


def damage_an_upload(record):
    first(record, "fetched")["digest"] = "other"


def starve_a_peer(record):
    event_id = first(record, "sent")["id"]
    record["delivered"] = [entry for entry in record["delivered"] if entry["id"] != event_id]


def overspend(record):
    first(record, "disk")["budget"] = 1


def hide_a_gap_in_sync(record):
    first(record, "hole")["limited"] = False


def hide_a_gap_in_history(record):
    first(record, "hole")["with_gap"]["gaps_crossed"] = []


def put_late_ancestors_last(record):
    events = first(record, "hole")["filled"]["events"]
    events.append(events.pop(-2))


def skip_an_event_in_sliding_sync(record):
    closed = first(record, "closed", lambda entry: entry["room"] == last_slid(record)["room"])
    for entry in record["synced"]:
        if entry["reader"] == last_slid(record)["reader"]:
            entry["events"] = [event for event in entry["events"] if event[0] != closed["id"]]


def last_slid(record):
    return next(entry for entry in reversed(record["synced"]) if "sliding" in entry["reader"])


def lose_a_receipt(record):
    first(record, "read", lambda e: "receipt" in e["name"] and e["value"] > 0)["value"] = -1


def leave_out_a_join(record):
    first(record, "joined")["is_shown"] = False


def overtake_a_device_message(record):
    for entry in record["device_got"]:
        entry["at"] += 1000


def everyday_with(**faults):
    def doctor(record):
        fine = dict.fromkeys(
            ("correct", "complete", "wrong", "events", "undelivered", "trouble"), 1
        )
        record["everyday"].append(fine | faults)

    return doctor


def lose_the_report_of_everyday(record):
    first(record, "load_began")["everyday"] = {"rate": 1}


def press_without_a_cut(record):
    first(record, "load_began")["press"] = True


def withhold_from(party):
    def doctor(record):
        item = first(record, "owed", lambda entry: entry["party"] == party)["item"]
        record["reached"] = [entry for entry in record["reached"] if entry["item"] != item]

    return doctor


def import_less_state(record):
    first(record, "visited")["state"].popitem()


def forget_a_remote_join(record):
    first(record, "visited")["membership"] = None


def lose_an_event_of_the_host(record):
    first(record, "visited")["missing"].append("$welcome")


def lose_a_remote_receipt(record):
    first(record, "read", lambda entry: "remote receipts" in entry["name"])["value"] = -1


def refuse_with_no_time_to_retry(record):
    record["refused"].append({"request": "PUT /send"})


def outlast_a_limit(record):
    began = first(record, "load_began")["at"]
    record["fault"].append({"name": "cutover", "began": began + 1, "limit_s": 0.1})


def stall_from_the_end_of_a_cutover(record):
    ended = max(entry["at"] for entry in record["sent"])
    record["fault"].append({"name": "cutover", "began": ended, "ended": ended + 1, "limit_s": 60})
    first(record, "load_ended")["at"] = ended + 100


def keep_one_send_waiting_through_a_cutover(record):
    send = first(record, "sent")
    send["began"] = send["ended"] - 61
    window = {"began": send["ended"] - 2, "ended": send["ended"] - 1}
    record["fault"].append({"name": "cutover", "limit_s": 60, **window})


def keep_the_load_waiting_through_a_cutover(record):
    at = first(record, "sent")["ended"]
    record["waited"].append({"request": "an event of the load", "began": at - 61, "ended": at})
    record["fault"].append({"name": "cutover", "limit_s": 60, "began": at - 2, "ended": at - 1})


def altered(kind, **fields):
    def doctor(record):
        first(record, kind).update(fields)

    doctor.__name__ = f"{kind} with {fields}"
    return doctor


def stop_at_a_lost_key(record):
    look = first(record, "old_room")
    look.update(shown=look["said"][4:], is_cut=False)


def hide_an_invite(promise):
    def doctor(record):
        first(record, "invited", lambda entry: entry["promise"] == promise)["is_shown"] = False

    return doctor


def send_in_clear(record):
    record["sent_in_clear"].append({"status": 200, "shows_encryption": False})


def expired_with(**fields):
    """The honest record has no such part, as it needs hosts."""

    def doctor(record):
        entry = {"room": "!r", "has_expired": True, "old": ["$old"], "late": "$late"}
        entry |= {"synced": ["$late"], "history": ["$late"], "states": [[], []]}
        record["expiry_began"].append({})
        record["expired"].append(entry | {"redacted": {COMPACTED: {}}} | fields)

    doctor.__name__ = f"expired with {fields}"
    return doctor


def cut_deeply(*, ballast_cut=None, min_age_seconds=0, cut_at=0, size=45_000):
    """No room has as many events as were to be kept. The ballast had 500 messages."""

    def doctor(record):
        first(record, "load_began").update(keep_newest=10**6, min_age_seconds=min_age_seconds)
        if ballast_cut is not None:
            cuts = [(cut_at, ballast_cut)] if ballast_cut else []
            record["ballast"].append({"sent": [0] * 500, "cuts": cuts, "size": size})

    doctor.__name__ = f"cut deeply with {ballast_cut=}, {cut_at=} and {min_age_seconds=}"
    return doctor


def lose_an_event_behind_the_governors_cut(record):
    cut_deeply(ballast_cut=499, size=1000)(record)
    lost = first(record, "looked_up", lambda e: e["compacted"] and e["id"] in ids_sent(record))
    record["looked_up"] = [entry for entry in record["looked_up"] if entry["id"] != lost["id"]]


def ids_sent(record):
    return {entry["id"] for entry in record["sent"]}


def fill_the_share_with_nothing(record):
    record["uploads_full"].append({"capacity": 1000, "offered": 500})


def understate_the_share(record):
    record["uploads_full"].append({"capacity": 1000, "offered": 1000})


def cut_with_room_to_spare_under_pressure(record):
    first(record, "load_began")["press"] = True
    first(record, "canary")["missing"] = ["$oldest"]
    record["governed"].append({"cuts": 1})


def cut_a_light_room_for_the_ballast(record):
    first(record, "canary").update(missing=["$oldest"], lasting=10**12)
    record["ballast"].append({"sent": [0, 0], "cuts": [(0, 1)], "size": 10**6})


DOCTORINGS = {
    "saved": [
        cut_deeply(),
        cut_deeply(ballast_cut=0),
        cut_deeply(ballast_cut=400),
        cut_deeply(ballast_cut=500),
        cut_deeply(ballast_cut=499, size=1000, cut_at=10**12),
        cut_deeply(ballast_cut=499, size=1000, min_age_seconds=3600),
        lose_an_event_behind_the_governors_cut,
        hide_an_invite("saved"),
        expired_with(history=[]),
        acknowledge_a_ghost,
        look_up_emptied(compacted=None),
        look_up_emptied(as_peer=False),
        look_up_emptied(digest="another"),
        damage_an_upload,
        forget_a_remote_join,
        lose_an_event_of_the_host,
    ],
    "state": [
        change_the_state,
        sync_a_key_that_is_not_there,
        change_old_state,
        cut_at_other_state,
        import_less_state,
        altered("old_room", state={}),
        altered("banned_joined", status=200),
        altered("outage", is_still_joined=True),
        send_in_clear,
        expired_with(states=[[], ["$other"]]),
    ],
    "compacted": [
        say_plain_not_found,
        forge_the_answer,
        end_history_silently,
        drop_the_first_checkpoint,
        expired_with(has_expired=False),
        expired_with(redacted={"content": {"body": "secret"}}),
    ],
    "timelines": [
        show_twice,
        show_the_child_first,
        skip_an_event,
        hide_a_gap_in_sync,
        hide_a_gap_in_history,
        put_late_ancestors_last,
        stop_at_a_lost_key,
        expired_with(synced=["$old", "$late"]),
        expired_with(history=["$old", "$late"]),
    ],
    "one_signer": [
        number_two_checkpoints_alike,
        answer_a_repeat_anew,
        drop_the_first_key,
        use_the_next_key_before_the_removal,
    ],
    "fresh": [
        read_an_old_value,
        honour_a_dead_token,
        skip_an_event_in_sliding_sync,
        lose_a_receipt,
        lose_a_remote_receipt,
        leave_out_a_join,
    ],
    "to_device": [
        repeat_a_device_message,
        drop_a_device_message,
        overtake_a_device_message,
        altered("outage", device_got=[]),
    ],
    "one_time_keys": [hand_out_a_key_again],
    "delivery": [starve_a_peer, withhold_from("host"), altered("outage", lacks=["a ban"])],
    "push": [withhold_from("gateway")],
    "answers": [
        refuse_with_no_time_to_retry,
        outlast_a_limit,
        stall_from_the_end_of_a_cutover,
        keep_one_send_waiting_through_a_cutover,
        keep_the_load_waiting_through_a_cutover,
        fill_the_share_with_nothing,
        understate_the_share,
    ],
    "bounded": [overspend, press_without_a_cut],
    "isolated": [
        altered("flood", taken=10**9),
        hide_an_invite("isolated"),
        altered("canary", missing=["$oldest"]),
        cut_with_room_to_spare_under_pressure,
        cut_a_light_room_for_the_ballast,
    ],
    "everyday": [
        everyday_with(correct=False),
        everyday_with(complete=False),
        lose_the_report_of_everyday,
    ],
}


def test_the_judge_passes_an_honest_record_and_no_doctored_one(honest):
    verdict = judge(honest)
    assert verdict["passed"], verdict["examples"]
    expired_with()(extended := copy.deepcopy(honest))
    cut_deeply(ballast_cut=499, size=1000)(extended)
    look_up_emptied()(extended)
    assert judge(extended)["passed"]
    for promise, doctorings in DOCTORINGS.items():
        for doctor in doctorings:
            record = copy.deepcopy(honest)
            doctor(record)
            assert promise in judge(record)["broken"], doctor.__name__
