"""The promises about everything but events: settings, media, keys, tokens and device messages."""

import bisect
from collections import Counter, defaultdict

from sim.promises.judge.findings import Findings
from sim.promises.judge.graph import by_field
from sim.promises.record import Record
from sim.promises.upload_share import FULL

_LEAST_FOR_UPLOADS = 0.25 * 0.2 / 2
"""Of the budget, by the manual and not by the server's word. Logs leave at least a quarter,
uploads have a fifth of that, and parity less than doubles them."""


def judge_accounts(record: Record, findings: Findings) -> None:
    _registers(record, findings)
    _device_messages(record, findings)
    _overtaking(record, findings)
    _one_time_keys(record, findings)
    stored = {entry["name"]: entry["digest"] for entry in record["stored"]}
    for entry in record["fetched"]:
        findings.require(
            "saved", stored[entry["name"]] == entry["digest"], "lost or changed", entry
        )
    least = _LEAST_FOR_UPLOADS * min((entry["budget"] for entry in record["disk"]), default=0)
    for entry in record["uploads_full"]:
        has_cause = entry["offered"] >= FULL * max(entry["capacity"], least)
        findings.require("answers", has_cause, "too little was sent to fill the share", entry)
    for entry in record["joined"]:
        findings.require("fresh", entry["is_shown"], "a sync lacks a join", entry)
    for entry in record["barred"]:
        findings.require("fresh", not entry["got_in"], f"allowed {entry['what']}", entry)


def _registers(record: Record, findings: Findings) -> None:
    """A read gives at least the last value that was acknowledged, or read, before it began.

    A write with a lost attempt is the exception: that attempt may land at any later time.
    """
    reads = by_field(record["read"], "name")
    audit_began = record["audit_began"][0]["at"]
    for name, writes in by_field(record["written"], "name").items():
        doubtful = {write["value"] for write in writes if write["lost_attempts"]}
        known = sorted((each["ended"], each["value"]) for each in (*writes, *reads[name]))
        times, floors = [], [0]
        for ended, value in known:
            times.append(ended)
            floors.append(max(floors[-1], value))
        for read in reads[name]:
            floor = floors[bisect.bisect_left(times, read["began"])]
            is_fresh = read["value"] >= floor or read["value"] in doubtful
            promise = "saved" if read["began"] > audit_began else "fresh"
            findings.require(promise, is_fresh, "a stale read", f"wanted {floor}", read)


def _device_messages(record: Record, findings: Findings) -> None:
    """A remote server may get a message again, but only under the ID by which it drops repeats."""
    arrivals: defaultdict[tuple[str, str], list[int]] = defaultdict(list)
    seen_ids = set()
    for entry in record["device_got"]:
        key = (entry["to"], entry["stream"])
        message_id = (entry["to"], entry.get("message_id"))
        if message_id[1] is None or message_id not in seen_ids:
            arrivals[key].append(entry["number"])
        seen_ids.add(message_id)
    counts = {key: Counter(numbers) for key, numbers in arrivals.items()}
    for entry in record["device_sent"]:
        times = counts.get((entry["to"], entry["stream"]), Counter())[entry["number"]]
        findings.require("to_device", times == 1, f"arrived {times} times", entry)
    for key, numbers in arrivals.items():
        findings.require("to_device", numbers == sorted(numbers), "out of order", key, numbers)


def _overtaking(record: Record, findings: Findings) -> None:
    """A reader notes a reply's to-device messages before its events."""
    got = {(e["to"], e["stream"], e["number"]): e["at"] for e in record["device_got"]}
    followed = {(entry["to"], entry["id"]): entry for entry in record["followed"]}
    for synced in record["synced"]:
        for event_id, _ in (*synced["events"], *(synced["fill"] or {}).get("events", ())):
            if entry := followed.get((synced["reader"], event_id)):
                in_time = got.get((entry["to"], entry["stream"], entry["number"]), 0) < synced["at"]
                findings.require("to_device", in_time, "overtaken by a room message", entry)


def _one_time_keys(record: Record, findings: Findings) -> None:
    """The audit claims all that are left, so only a lost reply can account for a missing key."""
    claims = by_field(record["claimed"], "user")
    for upload in record["keys_uploaded"]:
        user = upload["user"]
        given = Counter(key for claim in claims[user] for key in claim["keys"])
        for key, times in given.items():
            findings.require("one_time_keys", times == 1, "handed out twice", user, key)
        missing = set(upload["keys"]) - given.keys()
        in_doubt = sum(claim["lost_attempts"] for claim in claims[user])
        findings.require("saved", len(missing) <= in_doubt, "one-time keys are gone", user, missing)
