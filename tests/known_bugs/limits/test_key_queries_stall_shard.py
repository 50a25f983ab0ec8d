"""A thousand members ask at once for the keys of 5,000. In the control, they ask four at a time."""

import json
import time
from concurrent.futures import ThreadPoolExecutor

from tests.moderation.moderating import newcomer
from tests.rigs.basics import parallel
from tests.rigs.known_bugs import CONTROL, known_bug, verdict


@known_bug("key-queries-stall-shard", strict=False, slow=True)
def test_other_members_sends_take_under_five_seconds(world):
    home = world.cairn(shards=48, budget="20GB")
    world.start()
    crowd = parallel(lambda _: newcomer(home, password=None).upload_keys(), range(5000), 32)
    wish = json.dumps({"device_keys": {member.id: [] for member in crowd}}).encode()
    room, longest = (writer := newcomer(home)).room(), 0
    end = time.monotonic() + 40

    def ask(member):
        while (
            time.monotonic() < end
            and member.once("POST", "/keys/query", wish, timeout=30)[0] != 200
        ):
            time.sleep(2)

    with ThreadPoolExecutor(4 if CONTROL else 1000) as pool:
        pool.map(ask, crowd[:1000])
        while (began := time.monotonic()) < end:
            writer.say(room)
            longest = max(longest, time.monotonic() - began)
            time.sleep(0.5)
        home.power_off()
    verdict("under 5 s", longest, longest < 5)
