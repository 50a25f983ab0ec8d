"""`python -m sim run ... | python -m sim.summary`: one short line of figures for each stage."""

import json
import sys

from sim.matrix.signing import Json

_LEAST_CORES = 0.3


def line(stage: Json) -> str:
    """Latencies are p50/p99/p99.9 in milliseconds. Cores are all/busiest of each program."""
    verdict = "held" if stage["limits_held"] else "MISSED"
    parts = [f"{stage['offered_per_second']:g}>{stage['readable_per_second']:g} {verdict}"]
    for name in ("reply", "sync", "remote"):
        if latency := stage["latency_ms"][name]:
            parts.append(
                f"{name} " + "/".join(f"{latency[p]:.0f}" for p in ("p50", "p99", "p99.9"))
            )
    if rush := stage.get("rush"):
        send = (rush["meanwhile_ms"]["client_reply"] or {}).get("p99")
        parts.append(f"rush {rush['served']}/{rush['devices']} in {rush['all_served_after_s']}s")
        parts.append(f"(send p99 {send}) pushes {stage['counts'].get('pushes', 0)}")
    if server := stage["server"]:
        parts.append(f"{server['cpu_ms_per_event']}ms {server['memory_bytes'] / 1e9:.1f}GB")
        parts += _programs(server)
    if machines := stage.get("machines"):
        last = machines["by_minute"][-1]
        parts.append(f"busy {last['busy_cores']} stolen {last['stolen_cores']}")
        parts.append(f"{last['packets_per_second'] // 1000}kpps {last['memory_bytes'] / 1e9:.1f}GB")
        parts += _programs(last)
    load = stage["generator"]
    parts.append(f"load {load['cores']:.1f}/{load['busiest_process_cores']:.2f}")
    parts.append(f"syncs {stage['counts'].get('syncs', 0) / stage['seconds']:.0f}/s")
    for name in ("wrong", "undelivered", "trouble"):
        if stage[name]:
            parts.append(f"{name} {stage[name]['counts']}")
    return " ".join(parts)


def _programs(usage: Json) -> list[str]:
    return [
        f"{name[:5]} {cores['all']:.1f}/{cores['busiest']:.2f}"
        for name, cores in usage["cores"].items()
        if cores["all"] >= _LEAST_CORES
    ]


if __name__ == "__main__":
    run = json.load(sys.stdin)
    print(*map(line, run["stages"]), "correct" if run["correct"] else "WRONG", sep="\n")
