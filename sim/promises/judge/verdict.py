"""The whole judgement of a record."""

from sim.matrix.signing import Json
from sim.promises.judge.accounts import judge_accounts
from sim.promises.judge.federation import judge_federation
from sim.promises.judge.findings import Findings
from sim.promises.judge.governor import judge_governor
from sim.promises.judge.graph import graphs_of
from sim.promises.judge.outside import judge_outside
from sim.promises.judge.rooms import RoomJudge
from sim.promises.judge.timelines import judge_timelines
from sim.promises.judge.timing import time_faults
from sim.promises.record import Record


def judge(record: Record) -> Json:
    findings = Findings()
    for entry in record["wrong"]:
        complaint = f"status {entry['status']}" if entry["status"] else "no answer in time"
        findings.require("answers", False, complaint, entry)
    for entry in record["refused"]:
        findings.require("answers", False, "a 429 gives no time to retry", entry)
    for entry in record["broken"]:
        findings.require("answers", False, "the run broke", entry["what"], entry["at"])
    for entry in record["disk"]:
        findings.require("bounded", entry["used"] <= entry["budget"], "over budget", entry)
    if not findings.require("answers", record["audit_ended"], "the audit did not finish"):
        return findings.summary()
    has_compacted = any(entry["compacted"] for entry in record["history"])
    findings.require("compacted", has_compacted, "nothing was compacted, so nothing is shown")
    graphs = graphs_of(record)
    _judge_everyday(record, findings)
    judge_governor(record, findings)
    RoomJudge(record, graphs, findings).judge()
    judge_timelines(record, graphs, findings)
    judge_accounts(record, findings)
    judge_outside(record, findings)
    judge_federation(record, findings)
    faults = time_faults(record)
    for fault in faults:
        if "limit_s" in fault:
            in_time = fault["outage_s"] <= fault["limit_s"]
            findings.require("answers", in_time, "requests waited too long", fault)
    return findings.summary() | {
        "events": len(record["event"]),
        "rejected": sum(len(graph.oracle.rejected) for graph in graphs.values()),
        "compactions": sum(entry["finished"] for entry in record["compaction"]),
        "governors_cuts": sum(entry["cuts"] for entry in record["governed"]),
        "peak_disk_share": round(
            max((e["used"] / e["budget"] for e in record["disk"]), default=0), 2
        ),
        "retries": record["retries"][0]["counts"],
        "faults": faults,
        "everyday": next(iter(record["everyday"]), None),
    }


def _judge_everyday(record: Record, findings: Findings) -> None:
    if record["load_began"][0].get("everyday"):
        findings.require("everyday", record["everyday"], "it did not finish")
    for report in record["everyday"]:
        findings.require("everyday", report["correct"], "wrong answers", report["wrong"])
        lacking = (report["events"], report["undelivered"], report["trouble"])
        findings.require("everyday", report["complete"], "incomplete", *lacking)
