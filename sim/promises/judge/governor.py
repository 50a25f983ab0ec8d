"""What the governor may cut: only for lack of room, the oldest first, and nothing under age."""

import math
from collections.abc import Iterable

from sim.matrix.signing import Json
from sim.promises.judge.findings import Findings
from sim.promises.record import Record

_SPARED_MESSAGES = 32
"""A cut ends on a stretch of about 16 events, so this many may outlast younger ones elsewhere."""
_ROOMY = 0.5
"""With less than this share of their room in use, messages and the floor gave no cause to cut."""


def judge_governor(record: Record, findings: Findings) -> None:
    findings.require("isolated", record["canary"], "the oldest messages were never read")
    if record["load_began"][0].get("press"):
        governed = sum(entry["cuts"] for entry in record["governed"])
        findings.require("bounded", governed, "the governor cut nothing, so nothing is shown")
    for look in record["canary"]:
        has_cause = look["lasting"] > _ROOMY * look["room_bytes"]
        is_lawful = has_cause or not look["missing"]
        findings.require("isolated", is_lawful, "history was cut with room to spare", look)


def is_governors_cut(record: Record, events: Iterable[Json], checkpoint: Json) -> bool:
    """Whether the governor had got as far as these events, in rooms that nothing else compacts."""
    if not any(room["cut"] for room in record["ballast"]):
        return False
    arrived = max(min(event["at"], event["pdu"]["origin_server_ts"] / 1000) for event in events)
    spared = (room["sent"][room["cut"] + _SPARED_MESSAGES :] for room in record["ballast"])
    oldest_left = min((times[0] for times in spared if times), default=math.inf)
    of_age = checkpoint["created_ts"] / 1000 - record["load_began"][0]["min_age_seconds"]
    # The server keeps times of arrival to the second.
    return bool(arrived <= min(oldest_left, of_age) + 1)
