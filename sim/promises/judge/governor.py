"""What the governor may cut: only for lack of room, the heaviest rooms first, nothing under age."""

from collections.abc import Iterable

import orjson

from sim.matrix.signing import Json
from sim.promises.judge.findings import Findings
from sim.promises.judge.graph import Graph
from sim.promises.record import Record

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
        # The canary and the ballast each have one member, who is in no other room.
        if look["missing"] and record["ballast"]:
            is_heavier = look["size"] >= _ballast_left(record)
            findings.require("isolated", is_heavier, "a light room paid for the ballast", look)


def is_governors_cut(record: Record, graph: Graph, cut: Iterable[str], checkpoint: Json) -> bool:
    """Whether these events were of age, in a room with as much for its weight as the ballast."""
    if not any(room["cut"] for room in record["ballast"]):
        return False
    events = (graph.entries[event_id] for event_id in cut)
    arrived = max(map(_made_at, events))
    of_age = checkpoint["created_ts"] / 1000 - record["load_began"][0]["min_age_seconds"]
    size = _size_before(record, graph, checkpoint)
    # The server keeps times of arrival to the second.
    return arrived <= of_age + 1 and size >= _weight(record, graph.room) * _ballast_left(record)


def _made_at(event: Json) -> float:
    return float(min(event["at"], event["pdu"]["origin_server_ts"] / 1000))


def _size_before(record: Record, graph: Graph, checkpoint: Json) -> int:
    """What the room held as that cut was made: its state events, and the messages not yet cut."""
    chain = [each for e in record["chain"] if e["room"] == graph.room for each in e["checkpoints"]]
    earlier = (each for each in chain if each["number"] < checkpoint["number"])
    tips, seen = {tip for each in earlier for tip in each["extremities"]}, set[str]()
    gone = tips.union(*(graph.new_ancestors(tip, seen) for tip in tips))
    return sum(
        len(orjson.dumps(event["pdu"]))
        for event_id, event in graph.entries.items()
        if _made_at(event) <= checkpoint["created_ts"] / 1000
        and (event_id not in gone or "state_key" in event["pdu"])
    )


def _ballast_left(record: Record) -> int:
    """Its rooms weigh one unit together, so one of them has at least this much for its weight."""
    return sum(room["left_bytes"] for room in record["ballast"])


def _weight(record: Record, room: str) -> float:
    """Each member's unit is split among their rooms. Only those who sync are known."""
    views = (entry for entry in record["caught_up"] if not entry["reader"].endswith("sliding"))
    return sum(1 / len(view["state"]) for view in views if room in view["state"])
