"""An observation of the whole cluster, in Prometheus's text format."""

from collections.abc import Iterable, Iterator, Mapping
from itertools import accumulate

from prometheus_client import generate_latest
from prometheus_client.core import (
    CounterMetricFamily,
    GaugeMetricFamily,
    HistogramMetricFamily,
    Metric,
)
from prometheus_client.registry import Collector

from cairn.monitoring.activity import BOUNDS_S, Counts
from cairn.monitoring.overview import NodeRow, Observation, Overview
from cairn.monitoring.survey import Survey
from cairn.move.status import Status

_BOUNDS = [*map(str, BOUNDS_S), "+Inf"]


def exposition(observation: Observation) -> bytes:
    return generate_latest(_Collector(observation))


class _Collector(Collector):
    def __init__(self, observation: Observation) -> None:
        self._observation = observation

    def collect(self) -> Iterable[Metric]:
        overview, activity = self._observation.overview, self._observation.activity
        yield from _cluster(overview)
        yield from _nodes(overview.nodes)
        yield from _work({name: node.totals for name, node in activity.items()})
        if survey := overview.outlook.survey:
            yield from _contents(survey)
        if overview.move:
            yield from _move(overview.move)


def _cluster(overview: Overview) -> Iterator[Metric]:
    yield _gauge("ready", "1 if every shard is served and nothing is catching up", overview.ready)
    yield _gauge("healthy", "1 if ready and no node is down", overview.healthy)
    yield _gauge("can_lose_nodes", "Storage nodes that may still fail", overview.can_lose)
    yield _gauge("unserved_shards", "Shards without a working owner", overview.unserved_shards)
    yield _gauge("budget_bytes", "The disk budget", overview.budget_bytes)
    yield _gauge("budget_pressure", "1: uploads are refused. 2: sends too", overview.pressure)
    lag_s = overview.outlook.lag_ms / 1000
    yield _gauge("federation_lag_seconds", "Age of the oldest event waiting to be sent", lag_s)
    if backup := overview.outlook.backup:
        yield _gauge("backup_lag_seconds", "Age of the continuous backup", backup.lag_ms / 1000)


def _nodes(nodes: list[NodeRow]) -> Iterator[Metric]:
    yield _gauges("node_up", "1 if the node answers", "node", {n.name: n.up for n in nodes})
    voting = {n.name: n.is_voting for n in nodes if n.role != "front"}
    yield _gauges("node_voting", "1 if its member of the log votes", "node", voting)
    yield _gauges("node_shards", "Shards that it owns", "node", {n.name: n.shards for n in nodes})
    free = {n.name: n.free_bytes for n in nodes if n.free_bytes is not None}
    yield _gauges("node_free_bytes", "Free space on its file system", "node", free)
    disk = GaugeMetricFamily("cairn_disk_bytes", "Allocated bytes", labels=["node", "part"])
    for node in nodes:
        for part, size in node.disk.items():
            disk.add_metric([node.name, part], size)
    yield disk


def _work(nodes: dict[str, Counts]) -> Iterator[Metric]:
    """By node, so that one node's restart resets only its own series."""
    events = CounterMetricFamily("cairn_events", "Events accepted", labels=["node"])
    cuts = CounterMetricFamily("cairn_checkpoints", "Checkpoints made", labels=["node"])
    labels = ["node", "kind"]
    times = HistogramMetricFamily("cairn_request_seconds", "Time to the reply", labels=labels)
    deferred = CounterMetricFamily("cairn_deferred_requests", "Answered with 429", labels=labels)
    failed = CounterMetricFamily("cairn_failed_requests", "Answered with 5xx", labels=labels)
    for name, counts in nodes.items():
        events.add_metric([name], counts.events)
        cuts.add_metric([name], counts.checkpoints)
        for kind, timing in counts.requests.items():
            buckets = list(zip(_BOUNDS, accumulate(timing.buckets), strict=True))
            times.add_metric([name, kind], buckets, timing.seconds)
            deferred.add_metric([name, kind], timing.deferred)
            failed.add_metric([name, kind], timing.failed)
    yield from (events, cuts, times, deferred, failed)


def _contents(survey: Survey) -> Iterator[Metric]:
    budget, contents = survey.budget, survey.contents
    yield _gauge("survey_timestamp_seconds", "When shards last answered", survey.time_ms / 1000)
    yield _gauge("rooms", "Rooms", contents.rooms)
    yield _gauge("federation_absent_servers", "Servers written off", contents.absent_servers)
    yield _gauges("layer_bytes", "Estimated disk use", "layer", budget.layers)
    yield _gauge("usable_bytes", "The use at which compaction starts", budget.usable_bytes)
    yield _gauge("floor_bytes", "What compaction cannot free", budget.floor_bytes)
    if (days := budget.days_until_full) is not None:
        yield _gauge("floor_full_in_seconds", "Until the floor fills the budget", days * 86400)
    if since_ms := budget.history_since_ms:
        meaning = "Every room has all its messages from this time on, unless cut on purpose"
        yield _gauge("history_start_timestamp_seconds", meaning, since_ms / 1000)
    if cut_ms := budget.cut_for_space_ms:
        yield _gauge("budget_cut_timestamp_seconds", "The last cut for space", cut_ms / 1000)
    yield _gauge("frozen_rooms", "Rooms that grew too much", len(budget.frozen_rooms))


def _move(move: Status) -> Iterator[Metric]:
    yield _gauges("move_phase", "1 for the phase that the move is in", "phase", {move.phase: 1})
    yield _gauge("move_copied_bytes", "What the new cluster holds", move.copied_bytes)
    yield _gauge("move_size_bytes", "What it has to hold", move.total_bytes)


def _gauge(name: str, meaning: str, value: float) -> Metric:
    return GaugeMetricFamily(f"cairn_{name}", meaning, value)


def _gauges(name: str, meaning: str, label: str, values: Mapping[str, float]) -> Metric:
    family = GaugeMetricFamily(f"cairn_{name}", meaning, labels=[label])
    for key, value in values.items():
        family.add_metric([key], value)
    return family
