"""What the machines used during a stage, as figures."""

from collections import Counter
from statistics import fmean

from sim.machines.node import Usage
from sim.matrix.signing import Json


def usage_report(usages: dict[str, list[Usage]]) -> Json:
    """`usages` has a list for each host, with one entry for each minute."""
    minutes = [_together(list(minute)) for minute in zip(*usages.values(), strict=True)]
    return {
        "by_minute": minutes,
        "changes": sorted(
            (at, host, message)
            for host, own in usages.items()
            for each in own
            for at, message in each.changes
        ),
        "by_host": {
            host: {
                "busy_cores": round(fmean(each.busy_cores for each in own), 2),
                "stolen_cores": round(fmean(each.stolen_cores for each in own), 2),
                **_spending(own),
                "last_minute": _together(own[-1:]),
            }
            for host, own in usages.items()
        },
    }


def _spending(usages: list[Usage]) -> Json:
    """In cores, in disks and in loops: seconds for each second."""
    seconds = sum(each.seconds for each in usages)

    def rates(samples: list[dict[str, float]]) -> dict[str, float]:
        names = sorted({name for sample in samples for name in sample})
        return {
            name: round(sum(each.get(name, 0.0) for each in samples) / seconds, 3) for name in names
        }

    spent = [each.spending for each in usages]
    programs = sorted({program for each in spent for program in each.loops})
    return {
        "cores_by_use": rates([each.cores for each in spent]),
        "disk_busy": round(sum(each.disk for each in spent) / seconds, 3),
        "loops": {name: rates([each.loops.get(name, {}) for each in spent]) for name in programs},
    }


def _together(usages: list[Usage]) -> Json:
    cores: dict[str, list[float]] = {}
    for usage in usages:
        for program, shares in usage.cores.items():
            cores.setdefault(program, []).extend(shares)
    memory = sum((Counter(each.memory) for each in usages), Counter[str]())
    return {
        "busy_cores": round(sum(each.busy_cores for each in usages), 1),
        "stolen_cores": round(sum(each.stolen_cores for each in usages), 1),
        "packets_per_second": round(sum(each.packets for each in usages)),
        "memory_bytes": memory.total(),
        "memory_by_program": dict(sorted(memory.items())),
        "disk_bytes": sum(each.disk_bytes for each in usages),
        "cores": {
            program: {"all": round(sum(shares), 2), "busiest": round(max(shares), 2)}
            for program, shares in sorted(cores.items())
        },
    }
