import errno
import json
import socket
import tarfile
import time

import pytest

from tests.federation.conftest import new_user

__all__ = ["new_user"]


@pytest.fixture
def unpack():
    """Unpacks a keepsake and gives its facts.

    Its node has a fixed address, so tests take turns: each holds a socket named after the keepsake.
    """
    with socket.socket(socket.AF_UNIX) as turn:

        def extract(archive, directory):
            while not turn.getsockname():
                try:
                    turn.bind(f"\0cairn-keepsake-{archive.parent.name}-{archive.name}")
                except OSError as error:
                    if error.errno != errno.EADDRINUSE:
                        raise
                    time.sleep(0.1)
            with tarfile.open(archive) as files:
                # Debian 12's Python has no filters.
                files.extraction_filter = getattr(tarfile, "tar_filter", None)
                files.extractall(directory)
            return json.loads((directory / "facts.json").read_text())

        yield extract
