"""A room's whole graph as the remote servers saw it, with the oracle's verdicts."""

import importlib
from collections import defaultdict
from collections.abc import Iterator
from graphlib import TopologicalSorter
from typing import Any

from sim.matrix.signing import Json
from sim.promises.readers import digest
from sim.promises.record import Record


class Graph:
    """An event that descends from one that no remote server ever got has no verdict."""

    def __init__(self, room: str, version: int, entries: list[Json]) -> None:
        self.room = room
        self.version = version
        self.entries = {entry["id"]: entry for entry in entries}
        self.digests = {entry["id"]: digest(entry["pdu"]) for entry in entries}
        self.parents: dict[str, list[str]] = {e["id"]: e["pdu"]["prev_events"] for e in entries}
        # The oracle is Synapse's code, which only a checkout with the test tools has.
        module = importlib.import_module("tests.oracle.synapse_oracle")
        self.oracle: Any = module.Oracle(str(version))
        needs = {e["id"]: e["pdu"]["prev_events"] + e["pdu"]["auth_events"] for e in entries}
        order = list(TopologicalSorter(needs).static_order())
        self.rank = {event_id: rank for rank, event_id in enumerate(order)}
        self.unseen = [event_id for event_id in order if event_id not in needs]
        for event_id in order:
            if event_id in needs and all(each in self.oracle.events for each in needs[event_id]):
                self._judge(event_id)

    def _judge(self, event_id: str) -> None:
        pdu = self.entries[event_id]["pdu"]
        self.oracle.add(dict(pdu))
        if "state_key" not in pdu:
            del self.oracle.auth_chains[event_id]  # Nothing cites it, and long runs need the room.

    def is_visible(self, event_id: str) -> bool:
        """Whether members must be shown it. A contested event may rightly be soft-failed."""
        entry = self.entries.get(event_id)
        return (
            entry is not None
            and not entry.get("contested")
            and not entry.get("before_our_join")
            and entry["pdu"]["type"] != "org.matrix.dummy_event"
            and event_id not in self.oracle.rejected
        )

    def new_ancestors(self, event_id: str, known: set[str]) -> Iterator[str]:
        """Ancestors that are not in `known`, which they join. It must hold its own ancestors."""
        waiting = list(self.parents.get(event_id, ()))
        while waiting:
            if (ancestor := waiting.pop()) not in known:
                known.add(ancestor)
                waiting.extend(self.parents.get(ancestor, ()))
                yield ancestor

    def descends(self, later: str, earlier: str) -> bool:
        seen, waiting = set(), [later]
        while waiting:
            for parent in self.parents.get(waiting.pop(), ()):
                if parent == earlier:
                    return True
                if parent not in seen and self.rank[parent] > self.rank[earlier]:
                    seen.add(parent)
                    waiting.append(parent)
        return False


def by_field(entries: list[Json], field: str) -> defaultdict[Any, list[Json]]:
    groups = defaultdict(list)
    for entry in entries:
        groups[entry[field]].append(entry)
    return groups


def graphs_of(record: Record) -> dict[str, Graph]:
    events = by_field(record["event"], "room")
    return {e["room"]: Graph(e["room"], e["version"], events[e["room"]]) for e in record["room"]}
