"""What a reader may be left with when resolution removes a state key.

A sync reports a removal with a stand-in, but not when it sends the room whole. The reader then
keeps what it was last told, and which value that is depends on when it synced.
"""

from collections.abc import Sequence

from sim.matrix.signing import Json
from sim.promises.judge.graph import Graph


def last_values(graph: Graph, replies: Sequence[Json], name: str) -> set[str]:
    """The events that a right server can have left under `name` with a reader of these replies.

    The last reply at whose end the room had the key must have told its value. A later reply can
    have told only a value that came and went within it, or an event of its own timeline.
    """
    kind, _, state_key = name.partition("|")
    key = (kind, state_key)
    values: set[str] = set()
    for reply, extremities in reversed([*zip(replies, _extremities(graph, replies), strict=True)]):
        held = [graph.oracle.resolve(tips).get(key) for tips in extremities]
        if held and held[-1]:
            return values | {held[-1]}
        values.update(filter(None, held))
        values.update(
            event_id
            for event_id, _ in reply["events"]
            if graph.oracle.state_after.get(event_id, {}).get(key) == event_id
        )
    return values


def _extremities(graph: Graph, replies: Sequence[Json]) -> list[list[frozenset[str]]]:
    """For each reply, the room's extremities after each event that it or its pages showed."""
    tips: frozenset[str] = frozenset()
    behind: set[str] = set()
    result: list[list[frozenset[str]]] = []
    for reply in replies:
        result.append([])
        for event_id, _ in (*(reply["fill"] or {}).get("events", ()), *reply["events"]):
            if event_id in graph.oracle.state_after and event_id not in behind:
                tips = tips.difference(graph.new_ancestors(event_id, behind)) | {event_id}
                result[-1].append(tips)
    return result
