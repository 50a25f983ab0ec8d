"""A member takes 110 s over another server's file of 45 MiB, with nothing else in the cache.
The control has 4 shards instead of 48, so that the file fits one shard's part of the cache.
"""

import http.client
import os
import time
from contextlib import suppress

from tests.known_bugs.steps import begin, upload
from tests.rigs.basics import need
from tests.rigs.known_bugs import CONTROL, known_bug, verdict
from tests.rigs.members import Member


@known_bug("eviction-breaks-download", slow=True)
def test_the_whole_file_comes(world):
    home, far = world.cairn(shards=4 if CONTROL else 48), world.cairn()
    world.start()
    video = upload(Member(far), data := os.urandom(45 << 20))
    path = f"/_matrix/client/v1/media/download/{video}"
    reply = begin(world, Member(home), "GET", path).getresponse()
    need(reply.status == 200, "the download")
    got, began = bytearray(), time.monotonic()
    with suppress(OSError, http.client.HTTPException):
        while piece := reply.read(64 << 10):
            got += piece
            time.sleep(max(0, began + 110 * len(got) / len(data) - time.monotonic()))
    verdict(len(data), len(got), got == data)
