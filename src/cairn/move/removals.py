"""Telling the other cluster of a move that a machine has been removed from this one."""

import asyncio
import contextlib
from functools import partial

from cairn.cluster.deployment.access import Access
from cairn.cluster.deployment.endorsements import fetch_endorsements
from cairn.move import pairing
from cairn.move.channel import Peer
from cairn.move.partner import FOLLOW_INTERVAL_S, Partner
from cairn.move.state import read_standing
from cairn.runtime.errors import Unavailable
from cairn.runtime.retrying import persist

PATIENCE_S = 3.0


async def announce_removal(access: Access) -> list[str]:
    """Gives the addresses that did not answer. Their fronts hear of it when they next connect."""
    await access.catch_up()
    untold = []
    if (terms := await pairing.stored_terms(access.log)) and terms.addresses:
        untold = await _tell(access, terms.addresses, pairing.old_partner(access))
    if (await read_standing(access.log)).departure:
        invitation = await pairing.stored_invitation(access.log)
        # The cluster of an earlier move is erased by now, so its silence is no news.
        untold = await _tell(access, invitation.addresses, pairing.new_partner(access, invitation))
    return untold


async def _tell(access: Access, addresses: list[str], partner: Partner) -> list[str]:
    async def connect(address: str) -> None:
        await fetch_endorsements(access)  # The newest may be just about to be stored.
        await peer.dialer.connect(address)

    async def is_told(address: str) -> bool:
        with contextlib.suppress(Unavailable):
            await persist(partial(connect, address), FOLLOW_INTERVAL_S, PATIENCE_S)
            await asyncio.sleep(2 * FOLLOW_INTERVAL_S)  # For the node's other processes.
            return True
        return False

    await partner.sync()
    with contextlib.closing(Peer(addresses, partner)) as peer:
        told = await asyncio.gather(*map(is_told, addresses))
    return [address for address, was in zip(addresses, told, strict=True) if not was]
