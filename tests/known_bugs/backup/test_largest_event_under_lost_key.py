"""A restored server cannot verify an event of the largest size, if a lost key signed nothing else.

In the control the event is a little smaller.
"""

import orjson

from cairn.cluster.ownership import directory
from cairn.federation.keyring import Keyring
from cairn.federation.own_keys import after_restore
from cairn.federation.signer import Signer
from cairn.runtime.clock import now_ms
from tests.federation.test_signing_the_largest_event import VERSION, largest_event, rotated
from tests.known_bugs.rigs.marks import CONTROL, bug_unless, known_bug


@known_bug("restored-keys")
async def test_largest_event_under_lost_key(tmp_path):
    front, first = rotated(tmp_path)
    event = largest_event(64_000) if CONTROL else largest_event()
    [key_id] = orjson.loads(front.service(Signer).pdu(event, VERSION))["signatures"]["a.test"]
    rotations = directory.encode(after_restore(first, [], now_ms()))
    front.cluster.adopt(directory.View(rotations=rotations))
    key = front.service(Keyring).cached("a.test", key_id, event.origin_server_ts)
    front.stop()
    bug_unless(key)
