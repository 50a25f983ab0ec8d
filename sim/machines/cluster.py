"""The cluster as its operator sees it, through the `cairn` command alone."""

import contextlib
import io
import json
import ssl
import subprocess
import sys
import tarfile
import threading
import time
from collections.abc import Iterator
from http import HTTPStatus
from http.client import HTTPSConnection

from sim.machines.plan import FEDERATION_PORT, Plan
from sim.matrix.signing import Json
from sim.servers.authority import Authority
from sim.servers.processes import LaunchError, environment

_START_SECONDS = 180.0
_METRICS_SECONDS = 10.0
_COMPACTION_REST_SECONDS = 10.0


def make_kit(plan: Plan) -> bytes:
    """Create the cluster's directory, and return it as an archive for the other machines."""
    options, authority = plan.options, Authority(plan.kit / "ca")
    identity = authority.issue(*plan.servers, "127.0.0.1")  # The last is for rehearsals.
    settings = [
        "registration.open=true",
        "limits.rate=false",
        "history.min_age=0s",
        f"federation.extra_ca={authority.certificate}",
        f"federation.allow_networks={plan.network}",
        f"tls.certificate={identity.certificate}",
        f"tls.key={identity.key}",
        # Only where it is needed, as --program may be a release that lacks the setting.
        *([f"push.allow_networks={plan.network}"] if options.workload == "morning" else []),
        *options.settings,
    ]
    arguments = [f"--server-name={plan.server_name}", f"--engine={options.engine}"]
    arguments += [f"--node={plan.node_name(host)}={host}" for host in plan.storage]
    arguments += [f"--front={plan.node_name(host)}={host}" for host in plan.fronts]
    arguments += [f"--budget={options.budget}"] if options.budget else []
    arguments += [f"--shards={options.shards}"] if options.shards else []
    made = _run(plan, "init", *arguments, *(f"--set={setting}" for setting in settings))
    if made.returncode:
        raise LaunchError(f"cairn init failed:\n{made.stderr}")
    with tarfile.open(fileobj=(archive := io.BytesIO()), mode="w") as files:
        files.add(plan.kit, ".")
    return archive.getvalue()


def unpack_kit(plan: Plan, archive: bytes) -> None:
    with tarfile.open(fileobj=io.BytesIO(archive)) as files:
        files.extractall(plan.kit)


def status(plan: Plan) -> Json:
    return dict(json.loads(_run(plan, "status", "--json").stdout or "{}"))


def metrics(plan: Plan) -> str:
    """In Prometheus's format, from the first machine that answers. Empty if none does."""
    token = _run(plan, "dashboard", "--token").stdout.strip()
    trust = ssl.create_default_context(cafile=Authority(plan.kit / "ca").certificate)
    for host in plan.servers:
        link = HTTPSConnection(host, FEDERATION_PORT, timeout=_METRICS_SECONDS, context=trust)
        with contextlib.closing(link), contextlib.suppress(OSError):
            link.request(
                "GET", "/_cairn/admin/v1/metrics", headers={"Authorization": f"Bearer {token}"}
            )
            if (reply := link.getresponse()).status == HTTPStatus.OK:
                return reply.read().decode()
    return ""


def wait_until_ready(plan: Plan) -> None:
    deadline = time.monotonic() + _START_SECONDS
    while not status(plan).get("ready"):
        if time.monotonic() > deadline:
            raise LaunchError(f"the cluster was not ready in {_START_SECONDS:g} s")
        time.sleep(1)


def preload(plan: Plan) -> None:
    if plan.preload:
        counts = [f"--anchors={plan.preload[0]}", f"--blobs={plan.preload[1]}"]
        loader = [sys.executable, "-m", "tests.full_size.load", f"--dir={plan.kit / 'data'}"]
        subprocess.run([*loader, *counts], stdin=subprocess.DEVNULL, env=environment(), check=True)


@contextlib.contextmanager
def compacting(plan: Plan, host: str) -> Iterator[list[int]]:
    """Keep compacting from the last storage machine. Gives the exit code of each pass."""
    ended = threading.Event()
    codes: list[int] = []

    def repeat(age: str) -> None:
        while not ended.wait(_COMPACTION_REST_SECONDS):
            codes.append(_run(plan, "compact", "--older-than", age).returncode)

    if plan.options.compact and host == plan.storage[-1]:
        threading.Thread(target=repeat, args=[plan.options.compact], daemon=True).start()
    try:
        yield codes
    finally:
        ended.set()


def _run(plan: Plan, *arguments: str) -> subprocess.CompletedProcess[str]:
    return subprocess.run(
        plan.cairn(*arguments),
        stdin=subprocess.DEVNULL,
        capture_output=True,
        text=True,
        env=environment(),
        check=False,
    )
