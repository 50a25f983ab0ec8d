"""Reading only what clients are shown from a pack, for a small part of the cost of unpacking it.

Nothing is hashed, so an abridged event has no ID, links or signatures. The pack's checksum, which
guards those, goes unchecked: the bytes themselves are checked by the vault.
"""

import msgspec
import orjson

from cairn.cluster.sealed.columns import decode_column, decoding, unsqueeze
from cairn.rooms.packs import EVENTS, form
from cairn.rooms.packs.form import Pack
from cairn.rooms.packs.unpacking import running_sums


def abridge(data: bytes, count: int) -> list[bytes]:
    """Like the codec's `decode`. Events that were stored whole come whole."""
    with decoding():
        pack = msgspec.msgpack.decode(data, type=Pack)
        if pack.version != form.FORMAT_VERSION:
            return EVENTS.decode(data, count)
        all_flags, versions = unsqueeze(pack.flags), unsqueeze(pack.room_versions)
        if any(flags & form.ENCRYPTED for flags in set(all_flags)):
            return EVENTS.decode(data, count)
        whole = iter(decode_column(pack.whole, all_flags.count(0)))
        timestamps = running_sums(pack.timestamps, len(versions))
        packed = zip(versions, timestamps, orjson.loads(unsqueeze(pack.remains)), strict=True)
        values = []
        for flags in all_flags:
            if not flags:
                values.append(next(whole))
                continue
            room_version, timestamp, (sender, _, pdu) = next(packed)
            pdu["sender"], pdu["origin_server_ts"] = sender, timestamp
            if flags & form.OWN_STATE_KEY:
                pdu["state_key"] = sender
            values.append(b"%c\0%b" % (room_version, orjson.dumps(pdu)))
        return values
