"""How long each machine took to answer writes, by the cluster's own metrics."""

from prometheus_client.parser import text_string_to_metric_families

from sim.machines import cluster
from sim.machines.plan import Plan
from sim.matrix.signing import Json

_WRITES = ("send", "transaction")


class ReplyTimes:
    def __init__(self, plan: Plan) -> None:
        self._plan = plan
        self._counts: dict[str, dict[str, float]] = {}

    def since_last(self) -> Json:
        """For each host, the replies that took at most so many seconds, by that bound.

        The first call includes the set-up. A node that has restarted gives nonsense.
        """
        earlier, self._counts = self._counts, _counts(cluster.metrics(self._plan))
        names = {host: self._plan.node_name(host) for host in self._plan.servers}
        return {
            host: {
                bound: round(count - earlier.get(node, {}).get(bound, 0))
                for bound, count in self._counts.get(node, {}).items()
            }
            for host, node in names.items()
        }


def _counts(metrics: str) -> dict[str, dict[str, float]]:
    counts: dict[str, dict[str, float]] = {}
    for family in text_string_to_metric_families(metrics):
        for sample in family.samples:
            if sample.name == "cairn_request_seconds_bucket" and sample.labels["kind"] in _WRITES:
                own, bound = counts.setdefault(sample.labels["node"], {}), sample.labels["le"]
                own[bound] = own.get(bound, 0) + sample.value
    return counts
