"""The promises that other servers test by dying, staying away, flooding or being late."""

from sim.promises.flood import MOST_SHARE
from sim.promises.judge.findings import Findings
from sim.promises.record import COMPACTED, Record


def judge_federation(record: Record, findings: Findings) -> None:
    _judge_dead_servers(record, findings)
    _judge_outages(record, findings)
    _judge_expiry(record, findings)
    for entry in record["invited"]:
        findings.require(entry["promise"], entry["is_shown"], "an invite never showed", entry)
    for entry in record["flood"]:
        is_held = entry["taken"] <= MOST_SHARE * entry["budget"]
        findings.require("isolated", is_held, "a stranger took more than its share", entry)


def _judge_dead_servers(record: Record, findings: Findings) -> None:
    findings.require("state", record["old_room"], "no room of a dead server was joined")
    for look in record["old_room"]:
        about = look["room"], look["role"], look["gone"]
        odd = look["state"].items() ^ look["hosts_state"].items()
        findings.require("state", not odd, "a dead server's room has other state", *about, odd)
        shown, said = look["shown"], look["said"]
        expected = said[len(said) - len(shown) :] if look["is_cut"] else said
        findings.require("timelines", shown == expected, "history stops at a lost key", *about)
    for entry in record["banned_joined"]:
        findings.require("state", entry["status"] == 403, "a dead server's ban is ignored", entry)
    for entry in record["sent_in_clear"]:
        is_safe = entry["status"] == 403 or entry["shows_encryption"]
        findings.require("state", is_safe, "an encrypted room passes for a plain one", entry)


def _judge_outages(record: Record, findings: Findings) -> None:
    findings.require("delivery", record["outage"], "no remote server came back from an outage")
    for entry in record["outage"]:
        about = entry["server"], f"after {entry['seconds']:.0f} s"
        lacks, is_whole = entry["lacks"], entry["device_got"] == entry["device_sent"]
        findings.require("delivery", not lacks, "a server that was away lacks", lacks, *about)
        findings.require("to_device", is_whole, "lost or reordered in an outage", *about)
        findings.require("state", not entry["is_still_joined"], "a ban was never fetched", *about)


def _judge_expiry(record: Record, findings: Findings) -> None:
    if record["expiry_began"]:
        has_expired = any(entry["has_expired"] for entry in record["expired"])
        clues = [entry.get("clues") for entry in record["expired"]] or ["the probe did not end"]
        findings.require("compacted", has_expired, "no anchor expired, so nothing is shown", *clues)
    for entry in record["expired"]:
        room, (before, after) = entry["room"], entry["states"]
        for way in ("synced", "history"):
            again = set(entry["old"]) & set(entry[way])
            findings.require("timelines", not again, "expired events came again", way, room, again)
            findings.require(
                "saved", entry["late"] in entry[way], "a late event is gone", way, room
            )
        is_gone = COMPACTED in entry["redacted"]
        findings.require("compacted", is_gone, "an expired event is back", entry["redacted"])
        findings.require("state", before == after, "a late message changed the state", room)
