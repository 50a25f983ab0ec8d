"""A move, with a fault during its copy and again during its cutover."""

import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from sim.promises.faults import FAULTS, Fault
from sim.promises.record import now
from sim.promises.rig import WAIT_SECONDS, Rig, node_urls
from sim.promises.session import Session
from sim.servers.cairn import Cairn
from sim.servers.processes import LaunchError

_ATTEMPTS = 10
_USUAL_FAULTS = ("kill-minority", "pause-minority")


def move(rig: Rig, session: Session, new: Cairn, fault: Fault | None) -> None:
    """Each cluster is hit once, in either order. The old one then stops."""
    old = rig.cluster
    sides = rig.rng.sample([(old, "old"), (new, "new")], 2)
    hit = [
        rig.aimed_at(cluster, f", {age} cluster, {step}")
        for (cluster, age), step in zip(sides, ("copy", "cutover"), strict=True)
    ]
    fault = fault or FAULTS[rig.rng.choice(_USUAL_FAULTS)]
    began = now()
    _under_fire(old, hit[0], fault, "move", "start", "--to", str(new.data))
    rig.wait_healed(new)
    rig.note("fault", name="copy", began=began, ended=now(), limit_s=WAIT_SECONDS)
    session.doors.lead_to_two_clusters = True
    session.turn_to([*node_urls(old), *node_urls(new)])
    began = now()
    _under_fire(old, hit[1], fault, "move", "cutover")
    rig.wait_healed(new)
    rig.note("fault", name="cutover", began=began, ended=now(), limit_s=WAIT_SECONDS)
    rig.cluster = new
    rig.linger(2, 4)
    session.turn_to(node_urls(new))
    session.doors.lead_to_two_clusters = False
    old.stop()


def _under_fire(old: Cairn, side: Rig, fault: Fault, *command: str) -> None:
    """A move's commands may fail while nodes do, and must succeed when they are run again.

    The command is short, so it starts just before the fault, or at some point within it.
    """
    head_start = side.rng.choice((side.rng.uniform(0.5, 3.0), -side.rng.uniform(0.0, 8.0)))

    def harm() -> None:
        time.sleep(max(0.0, head_start))
        fault(side)

    with ThreadPoolExecutor() as threads:
        harming = threads.submit(harm)
        time.sleep(max(0.0, -head_start))
        result = _run(old, *command)
        harming.result()
    for _ in range(_ATTEMPTS):
        if result.returncode == 0:
            return
        time.sleep(3)
        result = _run(old, *command)
    raise LaunchError(f"cairn {' '.join(command)} keeps failing: {result.stdout}{result.stderr}")


def _run(old: Cairn, *command: str) -> subprocess.CompletedProcess[str]:
    """A command that does not end has been saying what it waits for."""
    try:
        return old.run(*command, check=False)
    except subprocess.TimeoutExpired as error:
        said = (error.stderr or b"").decode(errors="replace")
        raise LaunchError(f"cairn {' '.join(command)} did not end:\n{said}") from error
