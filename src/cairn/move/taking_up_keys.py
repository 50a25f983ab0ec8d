"""Putting the list of signing keys right, as a moved or restored cluster begins to serve."""

import logging

from msgspec.structs import replace

from cairn.cluster.deployment.access import Access
from cairn.cluster.ownership import directory
from cairn.federation.own_keys import Rotation, new_rotation, own_keys, parse_rotations
from cairn.move import custody
from cairn.move.cutover import Arrival
from cairn.move.pairing import COMPARES_KEY
from cairn.protocol.signing import SigningKey
from cairn.runtime.clock import now_ms
from cairn.runtime.errors import Unavailable
from cairn.storage.log import Change, Log, read_key, read_keys

logger = logging.getLogger(__name__)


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


async def date_restored_key(log: Log) -> None:
    """It ends every earlier key, and the clock of the machine that restored may have been slow."""
    rotations = parse_rotations(stored := await read_key(log, directory.ROTATIONS_KEY))
    if rotations and (last := rotations[-1]).follows_restore and not last.has_served:
        dated = replace(last, began_ms=max(last.began_ms or 0, now_ms()), has_served=True)
        await _swap(log, stored, [*rotations[:-1], dated])


async def _swap(log: Log, stored: bytes | None, rotations: list[Rotation]) -> None:
    key = directory.ROTATIONS_KEY
    if not (await log.commit([Change([(key, stored)], [(key, directory.encode(rotations))])]))[0]:
        raise Unavailable("The signing keys have changed")
