"""A move from Synapse stored devices' keys as it found them, and clients passed over some."""

import logging

from cairn.accounts.device_keys import DEVICE_KEYS, HIDDEN_KEYS, device_details
from cairn.accounts.device_lists import device_changed
from cairn.cluster.shard.import_phase import has_imported, is_importing
from cairn.cluster.shard.migrating import Progress, migration
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Records, parts_of
from cairn.protocol.canonical import decode_object, encode_canonical
from cairn.protocol.errors import MatrixError

logger = logging.getLogger(__name__)


@migration(245)
def mend_imported_keys(shard: Shard, progress: Progress) -> None:
    if not has_imported(shard):
        return
    for key, _ in HIDDEN_KEYS.table.under(shard):
        _mend(shard, HIDDEN_KEYS, *parts_of(key, str, str))
        shard.pause()
    for key, _ in DEVICE_KEYS.table.under(shard, start=progress.cursor):
        user_id, device_id = device = parts_of(key, str, str)
        if _mend(shard, DEVICE_KEYS, *device) and not is_importing(shard):
            device_changed(shard, user_id, device_id, device_details(shard, *device))
        progress.save(key)
        shard.pause()


def _mend(shard: Shard, rows: Records[bytes], user_id: str, device_id: str) -> bool:
    """Whether anything changed."""
    if (stored := rows.get(shard, user_id, device_id)) is None:
        return False
    try:
        keys = decode_object(stored)
    except MatrixError:
        keys = {}
    if keys and "unsigned" not in keys:
        return False
    keys.pop("unsigned", None)
    if keys:
        rows.put(shard, user_id, device_id, value=encode_canonical(keys))
    else:
        logger.warning("What %s of %s had uploaded as its keys held none", device_id, user_id)
        rows.delete(shard, user_id, device_id)
    return True
