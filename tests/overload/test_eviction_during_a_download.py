"""Another server's file leaves the cache while a member is still reading it."""
# ruff: noqa: F811

import http.client
import random

import pytest

from cairn.runtime.clock import now_ms
from tests.accounts.members import operator
from tests.accounts.test_remote_media import SIGNED, multipart, peer  # noqa: F401
from tests.known_bugs.steps import begin
from tests.rigs.basics import need, until
from tests.rigs.members import Member

SIZE = 45 << 20


@pytest.fixture
def evicted(world, peer):
    """A reply of which little has been sent, and its file."""
    home = world.cairn(shards=48).start()
    peer.files[SIGNED] = multipart(data=(data := random.Random(1).randbytes(SIZE)))
    path = f"/_matrix/client/v1/media/download/{peer.medium}"
    reply = begin(world, Member(home), "GET", path).getresponse()
    need(reply.status == 200, "the download")
    chunks = [file for file in home.data.glob("nodes/*/vault/**/*") if is_chunk(file)]
    purge = f"/_synapse/admin/v1/purge_media_cache?before_ts={now_ms() + 1000}"
    need(chunks and operator(home).ok("POST", purge)["deleted"], "the eviction")
    need(until(lambda: not any(map(is_chunk, chunks)), 90), "the deletion")
    return reply, data


def is_chunk(file):
    try:
        return file.stat().st_size > 1 << 20
    except FileNotFoundError:
        return False


def test_the_whole_file_comes(evicted, peer):
    reply, data = evicted
    assert reply.read() == data
    assert len(peer.asked) == 2


def test_no_other_bytes_are_joined_to_it(evicted, peer):
    reply, data = evicted
    peer.files[SIGNED] = multipart(data=bytes(SIZE))
    with pytest.raises(http.client.IncompleteRead) as broken:
        reply.read()
    assert data.startswith(broken.value.partial)
