"""What the governor may cut: only for lack of room, the heaviest rooms first, nothing under age."""

from collections import Counter
from collections.abc import Iterable

import orjson

from sim.matrix.signing import Json
from sim.promises.judge.findings import Findings
from sim.promises.judge.graph import Graph
from sim.promises.record import Record

_ROOMY = 0.5
"""With less than this share of their room in use, messages and the floor gave no cause to cut."""
_ROUND_SECONDS = 10.0
"""The governor plans a round's cuts together, by sizes that it measured a little before."""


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
            is_heavier = look["size"] >= _ballast_left(record, look["cut_at"])
            findings.require("isolated", is_heavier, "a light room paid for the ballast", look)


def is_governors_cut(record: Record, graph: Graph, cut: Iterable[str], checkpoint: Json) -> bool:
    """Whether these events were of age, in a room with as much for its weight as the ballast."""
    if not any(room["cuts"] for room in record["ballast"]):
        return False
    events = (graph.entries[event_id] for event_id in cut)
    arrived = max(map(_made_at, events))
    at = checkpoint["created_ts"] / 1000
    of_age = at - record["load_began"][0]["min_age_seconds"]
    share = _weight(record, graph.room, at) * _ballast_left(record, at)
    # The server keeps times of arrival to the second.
    return arrived <= of_age + 1 and 0 < share <= _size_before(record, graph, checkpoint)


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


def _ballast_left(record: Record, at: float) -> int:
    """Its rooms weigh one unit together, so one of them has at least this much for its weight."""

    def left(room: Json) -> int:
        sent = sum(each <= at - _ROUND_SECONDS for each in room["sent"])
        cut = max((count for when, count in room["cuts"] if when <= at + _ROUND_SECONDS), default=0)
        return int(max(0, sent - cut) * room["size"])

    return sum(map(left, record["ballast"]))


def _weight(record: Record, room: str, at: float) -> float:
    """Each local member's unit is split among the rooms that they were in then."""
    suffix, memberships = f":{record['world'][0]['server_name']}", {}
    events = (each for each in record["event"] if each["pdu"]["type"] == "m.room.member")
    for event in sorted(events, key=_made_at):
        if (member := event["pdu"]["state_key"]).endswith(suffix) and _made_at(event) <= at:
            memberships[member, event["room"]] = event["pdu"]["content"]["membership"]
    joined = {key for key, membership in memberships.items() if membership == "join"}
    # Readers are also in rooms whose events the record lacks.
    members = {member for member, each in joined if each == room}
    joined |= {(view["reader"], each) for view in record["caught_up"] for each in view["state"]}
    rooms = Counter(member for member, _ in joined)
    return sum(1 / rooms[member] for member in members)
