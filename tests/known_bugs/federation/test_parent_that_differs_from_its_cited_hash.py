"""In room version 2, an event cites a missing parent with its hash, as Synapse's events do. The
parent's sender is banned, and then writes another message under that ID. In the control the
message has an ID of its own.
"""

from hashlib import sha256

import orjson
from msgspec.structs import replace

from cairn.protocol.hashes import reference_bytes
from cairn.rooms.model import Verdict
from tests.rigs.basics import b64
from tests.rigs.known_bugs import CONTROL, known_bug, verdict
from tests.rooms.conftest import on_shard  # noqa: F401
from tests.rooms.room_rig import ADA, Branch, receive
from tests.rooms.test_closing_gaps import EVE, TROLL, across, peopled


@known_bug("unchecked-parent-hash")
def test_parent_that_differs_from_its_cited_hash(on_shard):  # noqa: F811
    def changed(event, **fields):
        return replace(event, json=orjson.dumps(orjson.loads(event.json) | fields))

    def judge(shard):
        branch = Branch(room := peopled(shard, "2"))
        late, parent = Branch(room).say(TROLL, "after the ban"), branch.say(TROLL, "before it")
        digest = sha256(reference_bytes(orjson.loads(parent.json), room.version)).digest()
        cited = [[parent.event_id, {"sha256": b64(digest)}]]
        across(room, changed(branch.say(EVE), prev_events=cited), room.current)
        receive(room, Branch(room).member(TROLL, "ban", ADA))
        if not CONTROL:
            late = replace(changed(late, event_id=parent.event_id), event_id=parent.event_id)
        receive(room, late)
        entry = room.lookup(late.event_id).entry
        got = entry and entry.verdict
        verdict("not accepted", got, got is not Verdict.ACCEPTED)

    on_shard(judge)
