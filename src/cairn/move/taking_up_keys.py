"""Putting the list of signing keys right, as a moved or restored cluster begins to serve."""

import logging

from msgspec.structs import replace

from cairn.cluster import directory
from cairn.cluster.deployment.access import Access
from cairn.federation.own_keys import OVERLAP_MS, Rotation, new_rotation, own_keys, parse_rotations
from cairn.move import custody
from cairn.move.cutover import Arrival
from cairn.move.pairing import COMPARES_KEY
from cairn.protocol.signing import SigningKey
from cairn.runtime.clock import now_ms
from cairn.runtime.errors import Unavailable
from cairn.storage.log import Change, Log, read_keys

logger = logging.getLogger(__name__)

DATING_INTERVAL_S = 60.0
PROVISIONAL_MS = 86_400_000
SLACK_MS = OVERLAP_MS // 2
_SERVED_KEY = b"v/served since the restore"


async def retire_stray_keys(access: Access, arrival: Arrival | None) -> None:
    """For an earlier release that took a stray file for the first key. Before `custody.install`.

    That sets the file aside, and every rotated key's ID would then stand for another key than the
    one that peers remember. So their public halves are fixed in the log, and a new key takes over.
    """
    home, name = access.home, access.charter.server_name
    if not (arrival and arrival.handover and home.key_file.exists() and home.pairing_file.exists()):
        return
    compares, stored = await read_keys(access.log, COMPARES_KEY, directory.ROTATIONS_KEY)
    rotations = parse_rotations(stored)
    if compares or any(each.retires for each in rotations):
        return
    first = SigningKey.from_text(name, custody.unlock(home, arrival, arrival.handover).decode())
    try:
        stray = SigningKey.from_text(name, home.key_file.read_text())
    except ValueError:
        return
    if stray.to_text() == first.to_text():
        return
    now = now_ms()
    used = {
        own.key.key_id: (own.key.public_key, min(own.expires_ms, now))
        for own in own_keys(stray, rotations)
    }
    await _swap(access.log, stored, [replace(new_rotation(first), began_ms=now, retires=used)])
    logger.warning("This server has signed with a stray key. A new key takes over.")


async def date_restored_key(log: Log, ran_s: float = 0.0) -> None:
    """It ends every earlier key, and the clocks may have been slow at the restore and since.

    So for the first day that the server runs, the key begins no earlier than the present time less
    the time for which it has run. `ran_s` is what that has grown by.
    """
    stored, served = await read_keys(log, directory.ROTATIONS_KEY, _SERVED_KEY)
    rotations, served_ms = parse_rotations(stored), int(served or 0) + int(ran_s * 1000)
    key = next((each for each in reversed(rotations) if each.follows_restore), None)
    if key is None or key.has_served:
        return
    dated = replace(key, has_served=served_ms >= PROVISIONAL_MS)
    if (began_ms := now_ms() - served_ms) > (key.began_ms or 0) + (SLACK_MS if served else 0):
        dated = replace(dated, began_ms=began_ms)
    if dated != key:
        await _swap(log, stored, [dated if each is key else each for each in rotations])
    await log.commit([Change([(_SERVED_KEY, served)], [(_SERVED_KEY, b"%d" % served_ms)])])


async def _swap(log: Log, stored: bytes | None, rotations: list[Rotation]) -> None:
    key = directory.ROTATIONS_KEY
    if not (await log.commit([Change([(key, stored)], [(key, directory.encode(rotations))])]))[0]:
        raise Unavailable("The signing keys have changed")
