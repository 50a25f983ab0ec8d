"""Putting a server back from a copy of its directory."""

import shutil

from sim.clients import Client
from sim.target import Target
from tests.move.moving_rig import patched_program

_OLD_NAMES = """
from cairn.cluster.shard import blobs

def start(self, shard, real=blobs.Staging.__init__):
    real(self, shard)
    self._stem = f"s{shard.index}/{shard.epoch}-"

blobs.Staging.__init__ = start
"""


def program_with_recurring_names(directory):
    """A `cairn` that names blobs by epoch and number alone, as stored data may."""
    return patched_program(directory, _OLD_NAMES)


async def member_of(server):
    return await Client(Target.of(server)).register("alice")


def keep_copy(server, copy):
    server.stop()
    shutil.copytree(server.data, copy, ignore=shutil.ignore_patterns("run"))
    server.start()


def put_back(server, copy):
    server.stop()
    shutil.rmtree(server.data)
    copy.rename(server.data)
    server.start()
