"""In room versions 1 and 2 senders choose IDs, so only a cited hash binds a parent."""

import pytest

from cairn.protocol.signing import encode_base64
from tests.rooms.room_rig import new_room, say
from tests.rooms.test_room_tally import cut

# isort: split
from synapse.api.room_versions import KNOWN_ROOM_VERSIONS
from synapse.crypto.event_signing import compute_event_reference_hash
from synapse.events import make_event_from_dict


def hash_of(room, event_id):
    pdu = room.lookup(event_id).entry.event.pdu()
    version = KNOWN_ROOM_VERSIONS[room.version.identifier]
    name, digest = compute_event_reference_hash(make_event_from_dict(pdu, version))
    return {name: encode_base64(digest)}


def cited(event):
    return dict(event.pdu()["prev_events"] + event.pdu()["auth_events"])


@pytest.mark.parametrize("version", ["1", "2"])
@pytest.mark.parametrize("is_cut", [False, True])
def test_parents_and_auth_events_have_the_hashes_that_synapse_computes(on_shard, version, is_cut):
    def work(shard):
        room = new_room(shard, version)
        for _ in range(10):
            say(room)
        if is_cut:
            cut(room, 0)
        hashes = cited(say(room).event)
        assert len(hashes) == 4
        assert hashes == {event_id: hash_of(room, event_id) for event_id in hashes}

    on_shard(work)
