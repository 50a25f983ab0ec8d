"""Starting a node in this process. `cairn up` runs this module with a home and a node's name."""

import contextlib
import os
import resource
import shutil
import sys
from functools import partial
from pathlib import Path

import uvloop

from cairn.cluster.deployment.access import Access
from cairn.cluster.deployment.certificates import check_authority
from cairn.cluster.deployment.home import Home, SetupError, explaining_a_full_disk
from cairn.cluster.deployment.release_check import (
    require_fitting_release,
    require_no_node_before_levels,
)
from cairn.cluster.deployment.reserve_keys import come_back, take_up_reserve
from cairn.cluster.levels import FIRST_FORMAT_WITH_LEVELS
from cairn.cluster.settings import Settings
from cairn.node.directories import NodeDirectory
from cairn.node.launcher import Loan, borrow
from cairn.node.revocation import distrust_copied_admin_secret
from cairn.node.supervisor import FITNESS_INTERVAL_S, Supervisor
from cairn.runtime.tasks import Tasks
from cairn.storage.errors import UnknownFormat

_FIRST_DIRECTORY = os.open(".", os.O_PATH)
"""What relative paths on the command line start from."""


def run_node(home: Home, name: str, settings: Settings, loan: Loan | None) -> None:
    directory = NodeDirectory(home, name)
    made = [path for path in (directory.path, home.nodes) if not os.path.lexists(path)]
    try:
        with explaining_a_full_disk(directory.path):
            _run_node(home, name, settings, loan)
    except SetupError:
        # A refused first start must not make this look like the machine of a node.
        is_own = made and directory.run.holder() == os.getpid()
        may_be_stray = is_own and not home.read_charter().is_local
        if may_be_stray and not (directory.log.exists() or directory.has_fragments()):
            shutil.rmtree(directory.path, ignore_errors=True)
            with contextlib.suppress(OSError):
                made[-1].rmdir()
        raise


def _run_node(home: Home, name: str, settings: Settings, loan: Loan | None) -> None:
    with contextlib.suppress(PermissionError):  # A session's leader already leads a group.
        os.setpgid(0, 0)
    os.umask(0o077)
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    directory = NodeDirectory(home, name)
    directory.run.claim()
    cluster_id = home.read_charter().cluster_id
    with contextlib.suppress(FileNotFoundError, ValueError):  # The next step explains those.
        take_up_reserve(home, name, home.read_charter().roster)
    check_authority(home, cluster_id)
    uvloop.run(_check_release(home))
    directory.check_belonging(cluster_id)
    distrust_copied_admin_secret(home, name)
    _take_mended_key(home, directory)
    home.stamp()

    async def supervise() -> bool:
        """Returns whether the node must start again, as what the roster now says that it is."""
        if home.read_charter().roster.find_evicted(name):
            # It measures the budget, for which a supervisor has no other need of the modules.
            from cairn.node.readmission import readmit

            (tasks := Tasks()).repeat(partial(come_back, home, name), FITNESS_INTERVAL_S)
            await readmit(home, name)
            tasks.cancel()
            return True
        supervisor = Supervisor(home, name, directory, settings, loan)
        await supervisor.run()
        return supervisor.must_start_again

    if uvloop.run(supervise()):
        os.chdir(_FIRST_DIRECTORY)
        os.execv(sys.executable, [sys.executable, *sys.orig_argv[1:]])


def _take_mended_key(home: Home, directory: NodeDirectory) -> None:
    if (charter := home.read_charter()).format < FIRST_FORMAT_WITH_LEVELS and home.has_other_key():
        # It loads the tables, which a supervisor has no other need of.
        from cairn.node.unused_key import has_never_signed

        if uvloop.run(has_never_signed(charter, directory)):
            home.note_key(home.parse_key())


async def _check_release(home: Home) -> None:
    access = Access(home)
    try:
        await require_no_node_before_levels(access)
        await require_fitting_release(access)
    finally:
        await access.close()


def _run_for_launcher(home: Home, name: str) -> None:
    if loan := borrow(home):
        run_node(home, name, Settings(loan.terms.settings), loan)


if __name__ == "__main__":
    try:
        _run_for_launcher(Home(Path(sys.argv[1])), sys.argv[2])
    except SetupError as error:
        sys.exit(f"{sys.argv[2]}: {error}")
    except UnknownFormat as error:
        print(f"{sys.argv[2]}: {error}", file=sys.stderr)
        sys.exit(os.EX_DATAERR)
