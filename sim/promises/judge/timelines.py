"""Causal timelines: nothing twice, nothing before an ancestor, and no gap without a mark."""

from collections import defaultdict

from sim.matrix.signing import Json
from sim.promises.judge.findings import Findings
from sim.promises.judge.graph import Graph
from sim.promises.record import Record


class _Timeline:
    """One reader's view of one room, oldest first."""

    def __init__(self, graph: Graph, findings: Findings, label: str) -> None:
        self.shown: set[str] = set()
        self.excused_until = 0.0
        """A marked gap may hide any event that had been made by this time."""
        self._behind: set[str] = set()
        self._graph = graph
        self._require = findings.require
        self._label = f"{label} in {graph.room}"

    def extend(self, events: list[list[str]], made_at: dict[str, float]) -> None:
        graph, require, label = self._graph, self._require, self._label
        for event_id, digest in events:
            if require("timelines", event_id not in self.shown, "shown twice", label, event_id):
                in_order = event_id not in self._behind
                require("timelines", in_order, "shown after a descendant", label, event_id)
            self.shown.add(event_id)
            same = graph.digests.get(event_id) == digest
            require("saved", same, "shown changed, or never sent on", label, event_id)
            allowed = event_id not in graph.oracle.rejected
            require("state", allowed, "a rejected event is shown", label, event_id)
            for ancestor in graph.new_ancestors(event_id, self._behind):
                if ancestor not in self.shown and graph.is_visible(ancestor):
                    marked = made_at[ancestor] <= self.excused_until
                    require("timelines", marked, "an unmarked gap", label, ancestor, event_id)


def judge_timelines(record: Record, graphs: dict[str, Graph], findings: Findings) -> None:
    made_at = _times_made(record)
    timelines: dict[tuple[str, str], _Timeline] = {}
    for entry in record["synced"]:
        key = (entry["reader"], entry["room"])
        if key not in timelines:
            timelines[key] = _Timeline(graphs[entry["room"]], findings, f"/sync of {key[0]}")
        if fill := entry["fill"]:
            if fill["compacted"] or fill["gaps"]:
                timelines[key].excused_until = entry["at"]
            timelines[key].extend(fill["events"], made_at)
        timelines[key].extend(entry["events"], made_at)
    members = {entry["room"]: entry["members"] for entry in record["room"]}
    for closed in record["closed"]:
        sliding = (reader for reader, room in timelines if room == closed["room"])
        for member in {*members[closed["room"]], *sliding}:
            timeline = timelines.get((member, closed["room"]))
            is_current = timeline is not None and closed["id"] in timeline.shown
            findings.require(
                "fresh", is_current, "a sync lacks the last event", member, closed["id"]
            )
    for entry in record["context"]:
        _judge_excerpt(graphs[entry["room"]], entry["events"], findings)
    for entry in record["history"]:
        whole = _Timeline(graphs[entry["room"]], findings, "/messages")
        whole.excused_until = entry["at"] if entry["gaps"] else 0.0
        whole.extend(entry["events"], made_at)
    _judge_the_cut(record, graphs, findings)
    for entry in record["hole"]:
        _judge_hole(entry, findings)


def _judge_hole(hole: Json, findings: Findings) -> None:
    """A gap that nobody could fill is marked, and what turns up later goes into it."""
    ends, require = [hole["before"], hole["after"]], findings.require
    whole = [hole["before"], *hole["lost"], hole["after"]]
    with_gap, filled = (
        [event_id for event_id, _ in hole[name]["events"] if event_id in whole]
        for name in ("with_gap", "filled")
    )
    is_limited = hole["limited"] and hole["synced"][-1:] == [hole["after"]]
    require("timelines", is_limited, "/sync hides a gap", hole)
    reasons = [gap["reason"] for gap in hole["with_gap"]["gaps_crossed"]]
    is_marked = "missing" in reasons and hole["with_gap"]["has_notice"]
    require("timelines", is_marked and with_gap == ends, "/messages hides a gap", hole)
    require("timelines", filled == whole, "late ancestors are not in their gap", filled, whole)


def _judge_excerpt(graph: Graph, events: list[list[str]], findings: Findings) -> None:
    ids = [event_id for event_id, _ in events if event_id in graph.rank]
    findings.require("timelines", len(set(ids)) == len(ids), "shown twice in /context", ids)
    for position, earlier in enumerate(ids):
        suspects = [each for each in ids[position + 1 :] if graph.rank[each] < graph.rank[earlier]]
        in_order = not any(graph.descends(earlier, each) for each in suspects)
        findings.require("timelines", in_order, "/context is not causal", earlier)


def _judge_the_cut(record: Record, graphs: dict[str, Graph], findings: Findings) -> None:
    """The mark at the end of history excuses a prefix only, never a hole further up."""
    for entry in record["history"]:
        graph, shown = graphs[entry["room"]], {event_id for event_id, _ in entry["events"]}
        for event_id, parents in graph.parents.items():
            if graph.is_visible(event_id) and event_id not in shown:
                is_hole = not shown.isdisjoint(parents)
                findings.require("timelines", not is_hole, "a hole in /messages", event_id)


def _times_made(record: Record) -> dict[str, float]:
    """For each event, a time no later than its making."""
    made_at: dict[str, float] = defaultdict(float)
    for entry in record["event"]:
        if "contested" in entry:  # Only events that a remote server made say.
            made_at[entry["id"]] = entry["at"]
    for entry in record["sent"]:
        began: float = entry["began"]
        made_at[entry["id"]] = min(made_at.get(entry["id"], began), began)
    return made_at
