"""Ending the access of machines that were removed or replaced, while the cluster serves.

Any of `secrets/` may have been copied to such a machine, so all of it is superseded. The removal
stores a `Revocation` in the roster, and the supervisor of the roster's first node carries it out:

1. Every node draws a new key, and gives the public half.
2. The roster lists those, and every port but etcd's then refuses all other keys.
3. The members of etcd, which reads that list only when it starts, join again one at a time.
4. Every node is given a new admin secret.
5. The signing key is rotated.

Each step needs every node, so none is left behind. Until then `cairn status` says what is awaited.
"""

import asyncio
import contextlib
import logging
from typing import Any, ParamSpec, TypeVar

from msgspec.structs import replace

from cairn.cluster.deployment.access import Access
from cairn.cluster.deployment.certificates import derive_secret, draw_key, is_in_force, new_trust
from cairn.cluster.deployment.home import Charter, Home, SetupError, write_whole
from cairn.cluster.deployment.live_credentials import REREAD_AFTER_S
from cairn.cluster.deployment.reports import REPORT_TIMEOUT_S
from cairn.cluster.deployment.roster_edits import swap_roster
from cairn.cluster.roster import Revocation, Roster
from cairn.move.cutover import Phase
from cairn.move.state import Standing, read_standing
from cairn.net.rpc.peers import Remote, remote
from cairn.node.log_parts import LogPart
from cairn.node.rotation import rotate_to_unseen_key
from cairn.protocol.errors import MatrixError
from cairn.runtime.errors import Unavailable

logger = logging.getLogger(__name__)

P = ParamSpec("P")
R = TypeVar("R")

STEP_INTERVAL_S = 0.25


class Revoker:
    def __init__(self, access: Access, log_part: LogPart) -> None:
        self.access = access
        self.log_part = log_part

    async def step(self) -> None:
        roster = self.access.charter.roster
        if (revocation := roster.revocation) is None or roster.nodes[0].name != self.access.node:
            return
        if revocation.is_shut_out:
            await self._rotate(roster)
        elif roster.evicted or roster.leaving():
            return
        elif not is_in_force(self.access.home, revocation.trust):
            again = replace(revocation, trust=new_trust(self.access.home))
            await swap_roster(self.access, roster, replace(roster, revocation=again))
        # Also before step 2, as a new key is vouched for by the last one, and not by all earlier.
        elif await self._renew_one_member(roster):
            return
        elif roster.trust and roster.trust.name == revocation.trust.name:
            await self._replace_admin_secret(roster, revocation)
        else:
            await self._list_new_keys(roster, revocation)

    async def roster_at(self, version: int) -> Roster:
        """A node acts only on the roster that its caller had."""
        await self.access.refresh()
        if (roster := self.access.charter.roster).version != version:
            raise Unavailable("The roster is changing")
        return roster

    async def _list_new_keys(self, roster: Roster, revocation: Revocation) -> None:
        drawn = await self._ask_all(roster, offer_key, roster.version)
        await asyncio.sleep(REREAD_AFTER_S)  # Or processes that lag would be refused meanwhile.
        listed = sorted({*revocation.trust.certificates, *drawn})
        trust = replace(revocation.trust, certificates=listed)
        await swap_roster(self.access, roster, replace(roster, trust=trust))

    async def _renew_one_member(self, roster: Roster) -> bool:
        """False if no member trusts old keys. Every member must vote before one is taken out."""
        are_stale = await self._ask_all(roster, trusts_old_keys, roster.version)
        if any(are_stale):
            node = roster.nodes[are_stale.index(True)]
            await self.access.dialer.call(self.access.address_of(node), renew_member)
        return any(are_stale)

    async def _replace_admin_secret(self, roster: Roster, revocation: Revocation) -> None:
        secret = derive_secret(self.access.home, revocation.trust)
        await self._ask_all(roster, take_admin_secret, roster.version, secret)
        shut = replace(revocation, is_shut_out=True)
        await swap_roster(self.access, roster, replace(roster, revocation=shut))

    async def _rotate(self, roster: Roster) -> None:
        """Not during a move, whose own secret would give the removed machine the new key."""
        if is_moving(self.access.charter, await read_standing(self.access.log)):
            await asyncio.sleep(REREAD_AFTER_S)
            return
        try:
            await rotate_to_unseen_key(self.access)
        except SetupError as conflict:
            raise Unavailable(str(conflict)) from conflict
        await self.access.catch_up()
        if (present := self.access.charter.roster).revocation == roster.revocation:
            await swap_roster(self.access, present, replace(present, revocation=None))
            logger.warning("The removed machines are shut out, and the admin secret is new")

    async def _ask_all(
        self, roster: Roster, function: Remote[Any, P, R], /, *args: P.args, **kwargs: P.kwargs
    ) -> list[R]:
        addresses = map(self.access.address_of, roster.nodes)
        call = self.access.dialer.call
        return await asyncio.gather(*[call(at, function, *args, **kwargs) for at in addresses])


def is_moving(charter: Charter, standing: Standing) -> bool:
    is_unpaired = charter.is_standby and standing.arrival is None
    return is_unpaired or standing.is_arriving or standing.phase not in (None, Phase.ABORTED)


@remote("node.offer_key")
async def offer_key(revoker: Revoker, version: int) -> bytes:
    roster = await revoker.roster_at(version)
    if roster.revocation is None:
        raise Unavailable("No key is wanted")
    try:
        drawn = await asyncio.to_thread(
            draw_key, revoker.access.home, roster, roster.revocation.trust
        )
    except BlockingIOError as error:
        raise Unavailable("Another process is writing to the directory") from error
    await revoker.access.refresh()
    revoker.log_part.renew_certificate()
    return drawn


@remote("node.trusts_old_keys")
async def trusts_old_keys(revoker: Revoker, version: int) -> bool:
    roster, part = await revoker.roster_at(version), revoker.log_part
    if revoker.access.entry().is_storage and part.voter_count != len(roster.storage()):
        raise Unavailable("The log's members are changing")
    return part.trusts_old_keys


@remote("node.renew_member")
async def renew_member(revoker: Revoker) -> None:
    if revoker.log_part.trusts_old_keys:
        await revoker.log_part.join_again()


@remote("node.take_admin_secret")
async def take_admin_secret(revoker: Revoker, version: int, secret: str) -> None:
    await revoker.roster_at(version)
    _keep_admin_secret(revoker.access.home, secret)


@remote("node.read_admin_secret")
async def read_admin_secret(revoker: Revoker) -> str:
    return revoker.access.home.admin_secret()


OFFERED = offer_key, trusts_old_keys, renew_member, take_admin_secret, read_admin_secret


async def follow_revocation(access: Access) -> None:
    """For the directory that gave the command, if it has no node to bring it up to date."""
    with contextlib.suppress(Unavailable, MatrixError, OSError):
        async with asyncio.timeout(REPORT_TIMEOUT_S):
            await access.catch_up()
            roster = access.charter.roster
            if roster.revocation is None or roster.revocation.is_shut_out:
                secret = await access.dialer.call(roster.nodes[0].address(), read_admin_secret)
                _keep_admin_secret(access.home, secret)
                await access.remember(roster, access.charter.budget_bytes)


def _keep_admin_secret(home: Home, secret: str) -> None:
    """A file that the operator has emptied or deleted lets nobody in, and is left so."""
    if home.admin_secret_file.exists() and home.admin_secret() not in ("", secret):
        write_whole(home.admin_secret_file, f"{secret}\n".encode())
