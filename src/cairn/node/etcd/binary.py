"""Finding the etcd program."""

import os
import shutil
import sys
from pathlib import Path

from cairn.cluster.deployment.home import SetupError


def find_etcd() -> str:
    places = os.pathsep.join([os.environ.get("PATH", ""), str(Path(sys.executable).parent)])
    path = shutil.which("etcd", path=places)
    if path is None:
        raise SetupError(
            "A cluster needs etcd 3.4 on the PATH. In a checkout, run scripts/install-etcd. "
            "Otherwise install Debian's etcd-server, and disable the service that it starts."
        )
    return path
