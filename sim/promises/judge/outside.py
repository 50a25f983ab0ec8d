"""The promises to parties outside the oracle's rooms: push gateways, and hosts of other rooms."""

from sim.promises.judge.findings import Findings
from sim.promises.record import Record

_PROMISE_TO = {"gateway": "push", "host": "delivery"}


def judge_outside(record: Record, findings: Findings) -> None:
    reached = {(entry["party"], entry["item"]) for entry in record["reached"]}
    for entry in record["owed"]:
        party = entry["party"]
        has_come = (party, entry["item"]) in reached
        findings.require(_PROMISE_TO[party], has_come, f"never sent to the {party}", entry)
    for entry in record["aimed"]:
        findings.require(entry["promise"], entry["got"] == entry["expected"], entry["what"], entry)
    for visit in record["visited"]:
        room, odd = visit["room"], visit["state"].items() ^ visit["hosts_state"].items()
        findings.require("state", not odd, "state differs from the host's", room, odd)
        findings.require("saved", visit["membership"] == "join", "a join is gone", room)
        findings.require("saved", not visit["missing"], "events are gone", room, visit["missing"])
