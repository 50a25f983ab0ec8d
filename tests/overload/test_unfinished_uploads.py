"""Eight accounts at one address each begin 48 uploads, within the rate limits, and stop after 2 MB.
Then another member uploads.
"""

import os
from contextlib import suppress

from tests.known_bugs.steps import begin, upload
from tests.moderation.moderating import newcomer
from tests.rigs.basics import until


def test_the_front_grows_by_under_three_times_its_bound_on_unread_requests(world):
    home = world.cairn({"limits.rate": "true"}, shards=2, budget="20GB")
    world.start()
    senders, (front,) = [newcomer(home) for _ in range(8)], home.workers("front_worker")
    before, data = front.memory_info().rss, os.urandom(2_000_000)
    for sender in senders * 48:
        with suppress(OSError):
            begin(world, sender, "POST", "/_matrix/media/v3/upload", data, 2_090_000)
    assert not until(lambda: front.memory_info().rss - before > 3 * (128 << 20), 20)
    medium = upload(other := newcomer(home), data * 3)
    assert other.ok("GET", f"/_matrix/client/v1/media/download/{medium}") == data * 3
