"""Changing the signing key of a running cluster."""

import asyncio

from msgspec.structs import replace

from cairn.cluster import directory
from cairn.cluster.deployment.access import Access
from cairn.cluster.deployment.home import SetupError
from cairn.cluster.directory import DEPARTURE_KEY, ROTATIONS_KEY, SEAL_KEY
from cairn.cluster.ownership.viewing import FRONT_TIMEOUT_S
from cairn.federation.own_keys import OwnKey, Rotation, new_rotation, own_keys, parse_rotations
from cairn.move.cutover import Phase
from cairn.move.state import Standing
from cairn.protocol.signing import SigningKey
from cairn.runtime.clock import now_ms
from cairn.runtime.errors import Unavailable
from cairn.runtime.retrying import persist
from cairn.storage.log import Change, read_key, read_keys

RETRY_S, PATIENCE_S = 0.2, 15.0
MAX_ROTATIONS = 48
"""Every key stays in the published list, of which other servers read only so much."""


async def read_own_keys(access: Access) -> list[OwnKey]:
    try:
        text = access.home.read_key().decode()
    except FileNotFoundError:
        raise SetupError("This cluster holds no key: it is a standby, or has moved.") from None
    first = SigningKey.from_text(access.charter.server_name, text)
    return own_keys(first, await _rotations(access))


async def rotate_key(access: Access, *, is_limited: bool = True) -> list[OwnKey]:
    """Announce a key, then take it into use. After an interruption, this finishes that key."""
    first = (await read_own_keys(access))[0].key
    rotations = await _rotations(access)
    if not rotations or rotations[-1].began_ms is not None:
        if is_limited and sum(not each.follows_restore for each in rotations) >= MAX_ROTATIONS:
            raise SetupError(f"The key has been rotated {MAX_ROTATIONS} times, which is the limit.")
        await _swap(access, rotations, rotations := [*rotations, new_rotation(first)])
    await _let_fronts_hear()
    await _swap(access, rotations, [*rotations[:-1], replace(rotations[-1], began_ms=now_ms())])
    await _let_fronts_hear()
    return await read_own_keys(access)


async def rotate_to_unseen_key(access: Access) -> None:
    """Sign with a key whose salt nobody could read before this call. For work in the background."""
    try:
        if (await read_own_keys(access))[-1].began_ms is None:
            await rotate_key(access)
        await rotate_key(access, is_limited=False)
    except SetupError as conflict:
        raise Unavailable(str(conflict)) from conflict


async def _rotations(access: Access) -> list[Rotation]:
    """The first member of the log that is tried may be down."""
    value = await persist(lambda: read_key(access.log, ROTATIONS_KEY), RETRY_S, PATIENCE_S)
    return parse_rotations(value)


async def _swap(access: Access, old: list[Rotation], new: list[Rotation]) -> None:
    """A cutover sends the list ahead when it begins, so from then on the list must not change."""
    departure, seal, stored = await read_keys(access.log, DEPARTURE_KEY, SEAL_KEY, ROTATIONS_KEY)
    if seal or Standing.parse(departure, None).phase is Phase.READYING:
        raise SetupError("A cutover is under way. Rotate the key when it is over.")
    # An earlier release wrote the same list with fewer fields.
    before = stored if parse_rotations(stored) == old else directory.encode(old)
    expect = [(ROTATIONS_KEY, before), (DEPARTURE_KEY, departure), (SEAL_KEY, None)]
    if not (await access.log.commit([Change(expect, [(ROTATIONS_KEY, directory.encode(new))])]))[0]:
        raise SetupError("Another rotation or a move came first. See cairn key list.")


async def _let_fronts_hear() -> None:
    """A front that has had no news for this long is no longer given anything to send."""
    await asyncio.sleep(FRONT_TIMEOUT_S)
