"""A worker of an earlier release is kept out by the log's stamp alone."""

from cairn.cluster.directory import LEVEL_KEY
from cairn.net.rpc.connection import WIRE_VERSION
from cairn.storage.log import read_key
from tests.rigs.local import LocalCluster

RELEASED = {3: 2, 4: 3}
"""The newest stamp that a release accepts, by the version of its calls."""


async def test_a_release_whose_calls_are_refused_also_refuses_the_log(tmp_path):
    async with LocalCluster(tmp_path) as local:
        stamp = int(await read_key(local.log, LEVEL_KEY))
    assert all(stamp > known for wire, known in RELEASED.items() if wire < WIRE_VERSION)
