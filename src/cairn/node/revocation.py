"""Ending the access of machines that were removed or replaced, while the cluster serves.

Any of `secrets/` may have been copied to such a machine, so all of it is superseded. The removal
stores a `Revocation` in the roster, and the first of its nodes that is running carries it out:

1. Every node draws a new key, and gives the public half.
2. The roster lists those, and every port but etcd's then refuses all other keys.
3. The members of etcd, which reads that list only when it starts, join again one at a time.
4. Every node is given a new admin secret.
5. The signing key is rotated.

A node that is down has its reserve key listed (`deployment.reserve_keys`). Any other is left off
the list (`deployment.overdue_nodes`). If it had already drawn a key, all draw again:
were it only paused, its etcd would wake as a member that still lets the removed machine in.
"""

import asyncio
import contextlib
import logging
import statistics
from collections.abc import Sequence
from functools import partial
from typing import Any, ParamSpec, TypeVar

from msgspec.structs import replace

from cairn.cluster.deployment.access import Access, roster_version
from cairn.cluster.deployment.certificates import (
    derive_secret,
    draw_key,
    is_in_force,
    new_trust,
)
from cairn.cluster.deployment.home import Charter, Home, SetupError, write_whole
from cairn.cluster.deployment.live_credentials import REREAD_AFTER_S
from cairn.cluster.deployment.overdue_nodes import Overdue, read_overdue, store_overdue
from cairn.cluster.deployment.reports import REPORT_TIMEOUT_S, ask_every_node
from cairn.cluster.deployment.reserve_keys import (
    PROVISIONAL,
    come_back,
    forget_reserves,
    has_reserve,
    usable_reserves,
    use_provisional_secret,
)
from cairn.cluster.deployment.roster_edits import swap_roster
from cairn.cluster.roster import NodeEntry, Revocation, Roster, Trust
from cairn.move.cutover import Phase
from cairn.move.state import Standing, read_standing
from cairn.net.rpc.peers import Remote, remote
from cairn.node.directories import NodeDirectory
from cairn.node.etcd.recovery import quorum
from cairn.node.etcd.standing import learn_roster
from cairn.node.identity import has_joined_here
from cairn.node.log_parts import LogPart
from cairn.node.rotation import rotate_to_unseen_key
from cairn.protocol.errors import MatrixError
from cairn.runtime.clock import monotonic_s
from cairn.runtime.errors import Unavailable
from cairn.runtime.retrying import persist

logger = logging.getLogger(__name__)

P = ParamSpec("P")
R = TypeVar("R")

STEP_INTERVAL_S = 0.25
ABSENT_AFTER_S = 10.0
ENDORSING_PATIENCE_S = 60.0
"""For a new list to be endorsed. The log may be paused meanwhile."""


class Revoker:
    def __init__(self, access: Access, log_part: LogPart) -> None:
        self.access = access
        self.log_part = log_part
        self._silent_since: dict[str, float] = {}

    async def step(self) -> None:
        roster = self.access.charter.roster
        if (revocation := roster.revocation) is None or revocation.is_shut_out:
            await self._make_up_for_absence()
        if revocation is None:
            self._silent_since.clear()
            return
        present = await self._find_present(roster)
        if not present or present[0].name != self.access.node:
            return
        if revocation.is_shut_out:
            await self._rotate(roster)
        elif not is_in_force(self.access.home, revocation.trust):
            await self._draw_again(roster, revocation, [])
        else:
            await self._shut_out(roster, revocation, present)

    async def roster_at(self, version: int) -> Roster:
        """A node acts only on the roster that its caller had."""
        await self.access.refresh()
        if (roster := self.access.charter.roster).version != version:
            raise Unavailable("The roster is changing")
        return roster

    async def _make_up_for_absence(self) -> None:
        """Steps 3 and 4, for a node that the others went on without."""
        await renew_member.function(self)
        if self.access.charter.roster.trust and _is_provisional(self.access.home):
            await fetch_admin_secret(self.access)

    async def _find_present(self, roster: Roster) -> list[NodeEntry]:
        """All but those that have been silent for longer than a restart takes."""
        answers, now = await ask_every_node(self.access, roster_version), monotonic_s()
        since = {n: self._silent_since.get(n, now) for n in answers if answers[n] is None}
        self._silent_since = since
        return [node for node in roster.nodes if now < since.get(node.name, now) + ABSENT_AFTER_S]

    async def _shut_out(
        self, roster: Roster, revocation: Revocation, present: list[NodeEntry]
    ) -> None:
        absent = [node.name for node in roster.startable() if node not in present]
        if sum(node.is_storage for node in present) < quorum(len(roster.storage())):
            return  # A member that left the log to join again could not start it.
        reserves = await usable_reserves(self.access, roster) if absent else {}
        if not await self._leave_out(roster, revocation, set(absent) - reserves.keys()):
            return
        # Also before step 2, as a new key is vouched for by only so many earlier ones.
        if await self._renew_one_member(roster, present):
            return
        if _is_listed(roster, revocation):
            await forget_reserves(self.access.log, set(revocation.nodes) - reserves.keys())
            secret = derive_secret(self.access.home, revocation.trust)
            await self._ask(present, take_admin_secret, roster.version, secret)
            new = replace(roster, revocation=replace(revocation, is_shut_out=True))
        else:
            drawn = await self._ask(present, offer_key, roster.version)
            await asyncio.sleep(REREAD_AFTER_S)  # Or processes that lag would be refused meanwhile.
            reserved = filter(None, map(reserves.get, absent))
            listed = {*revocation.trust.certificates, *drawn, *reserved}
            new = replace(roster, trust=replace(revocation.trust, certificates=sorted(listed)))
        await swap_roster(self.access, roster, new)

    async def _leave_out(self, roster: Roster, revocation: Revocation, keyless: set[str]) -> bool:
        """Record the absent nodes that have no key to list. False if all must first draw again."""
        old = await read_overdue(self.access.log, revocation.trust)
        if _is_listed(roster, revocation) and not keyless <= set(old.silent):
            await self._draw_again(roster, revocation, revocation.trust.certificates)
            return False
        if (new := Overdue(old.trust, sorted(keyless))) != old:
            await store_overdue(self.access.log, new)
            if dropped := ", ".join(sorted(keyless - set(old.silent))):
                logger.warning("The removed machines are being shut out without %s", dropped)
        return True

    async def _draw_again(self, roster: Roster, revocation: Revocation, kept: list[bytes]) -> None:
        again = replace(revocation, trust=replace(new_trust(self.access.home), certificates=kept))
        await swap_roster(self.access, roster, replace(roster, revocation=again))

    async def _renew_one_member(self, roster: Roster, present: list[NodeEntry]) -> bool:
        """False if no member trusts old keys. Every member must vote before one is taken out."""
        are_stale = await self._ask(present, trusts_old_keys, roster.version)
        if any(are_stale):
            node = present[are_stale.index(True)]
            await self.access.dialer.call(self.access.address_of(node), renew_member)
        return any(are_stale)

    async def _rotate(self, roster: Roster) -> None:
        """Not during a move, whose own secret would give the removed machine the new key."""
        if is_moving(self.access.charter, await read_standing(self.access.log)):
            await asyncio.sleep(REREAD_AFTER_S)
            return
        await rotate_to_unseen_key(self.access)
        await self.access.catch_up()
        if (present := self.access.charter.roster).revocation == roster.revocation:
            await swap_roster(self.access, present, replace(present, revocation=None))
            logger.warning("The removed machines are shut out, and the admin secret is new")

    async def _ask(
        self,
        nodes: list[NodeEntry],
        function: Remote[Any, P, R],
        /,
        *args: P.args,
        **kwargs: P.kwargs,
    ) -> list[R]:
        addresses, call = map(self.access.address_of, nodes), self.access.dialer.call
        return await asyncio.gather(*[call(at, function, *args, **kwargs) for at in addresses])


def _is_listed(roster: Roster, revocation: Revocation) -> bool:
    return roster.trust is not None and roster.trust.name == revocation.trust.name


def revoking(home: Home, roster: Roster, names: Sequence[str]) -> Roster:
    """Begin to shut these nodes' machines out, in place of any revocation that is under way.

    Nodes draw their own keys. A directory in which no node has ever run is the operator's.
    """
    if not names:
        return roster
    trust = new_trust(home)
    if not home.nodes.exists():
        trust = replace(trust, certificates=[draw_key(home, roster, trust)])
    earlier = roster.revocation.nodes if roster.revocation else []
    return replace(roster, revocation=Revocation(sorted({*earlier, *names}), trust))


async def draw_for_copy(access: Access) -> None:
    """Draw this machine's next key at once, so that a copy that is made for a node stays good.

    Never on a machine that is being shut out, as the node would have that key listed.
    """
    home, roster = access.home, access.charter.roster
    if (revocation := roster.revocation) is None or _is_listed(roster, revocation):
        return
    staying = [NodeDirectory(home, n.name) for n in roster.nodes if n.name not in revocation.nodes]
    if any(directory.run.is_awake() for directory in staying):
        drawing = partial(_draw_key, home, roster, revocation.trust)
        await persist(drawing, STEP_INTERVAL_S, REPORT_TIMEOUT_S)


async def _draw_key(home: Home, roster: Roster, coming: Trust) -> bytes:
    try:
        return await asyncio.to_thread(draw_key, home, roster, coming)
    except BlockingIOError as error:
        raise Unavailable("Another process is writing to the directory") from error


def distrust_copied_admin_secret(home: Home, name: str) -> None:
    """A new node's copy may be from the middle of a revocation, with the secret that it ends."""
    charter = home.read_charter()
    revocation, node = charter.roster.revocation, charter.roster.find(name)
    if charter.is_local or node is None or revocation is None or revocation.is_shut_out:
        return
    if not (
        has_joined_here(NodeDirectory(home, name), node) or _has_secret(home, revocation.trust)
    ):
        use_provisional_secret(home)


def is_moving(charter: Charter, standing: Standing) -> bool:
    is_unpaired = charter.is_standby and standing.arrival is None
    return is_unpaired or standing.is_arriving or standing.phase not in (None, Phase.ABORTED)


@remote("node.offer_key")
async def offer_key(revoker: Revoker, version: int) -> bytes:
    roster = await revoker.roster_at(version)
    if roster.revocation is None:
        raise Unavailable("No key is wanted")
    drawn = await _draw_key(revoker.access.home, roster, roster.revocation.trust)
    await revoker.access.refresh()
    revoker.log_part.renew_certificate()
    return drawn


@remote("node.trusts_old_keys")
async def trusts_old_keys(revoker: Revoker, version: int) -> bool:
    roster, part = await revoker.roster_at(version), revoker.log_part
    if revoker.access.entry().is_storage and not 0 < part.voter_count <= len(roster.storage()):
        raise Unavailable("The log's members are changing")
    return part.trusts_old_keys


@remote("node.renew_member")
async def renew_member(revoker: Revoker) -> None:
    if revoker.log_part.trusts_old_keys:
        await revoker.log_part.join_again()


@remote("node.take_admin_secret")
async def take_admin_secret(revoker: Revoker, version: int, secret: str) -> None:
    if trust := (await revoker.roster_at(version)).trust:
        _keep_admin_secret(revoker.access.home, trust, secret)


@remote("node.read_admin_secret")
async def read_admin_secret(revoker: Revoker) -> str:
    home = revoker.access.home
    return home.admin_secret() if home.admin_secret_file.exists() else ""


OFFERED = offer_key, trusts_old_keys, renew_member, take_admin_secret, read_admin_secret


async def come_back_for_stopped_node(home: Home) -> None:
    """Commands and backups on its machine need its reserve key as soon as that is listed."""
    for node in home.read_charter().roster.startable():
        if has_reserve(home, node.name) and not NodeDirectory(home, node.name).run.is_awake():
            with contextlib.suppress(Unavailable, OSError):
                await persist(partial(come_back, home, node.name), 1.0, ENDORSING_PATIENCE_S)


async def follow_revocation(access: Access) -> None:
    """For the directory that gave the command, if it has no node to bring it up to date."""
    with contextlib.suppress(Unavailable, MatrixError, OSError):
        async with asyncio.timeout(3 * REPORT_TIMEOUT_S):
            await learn_roster(access)
            await fetch_admin_secret(access)


async def fetch_admin_secret(access: Access) -> None:
    """From any node, once the latest revocation has replaced it there.

    Only once for each, as the operator may write a newer one.
    """
    roster = access.charter.roster
    if roster.trust is None or (roster.revocation and not roster.revocation.is_shut_out):
        return
    if _has_secret(access.home, roster.trust):
        return
    answers = (await ask_every_node(access, read_admin_secret)).values()
    found = [each for each in answers if each is not None and not each.startswith(PROVISIONAL)]
    if not found:
        raise Unavailable("no node has given the admin secret")
    if any(found):
        _keep_admin_secret(access.home, roster.trust, statistics.mode(filter(None, found)))


def _has_secret(home: Home, trust: Trust) -> bool:
    """Whether it has been given the admin secret that goes with this list of keys."""
    with contextlib.suppress(FileNotFoundError):
        return home.admin_trust_file.read_bytes() == trust.name.encode()
    return False


def _keep_admin_secret(home: Home, trust: Trust, secret: str) -> None:
    home.replace_admin_secret(secret)
    write_whole(home.admin_trust_file, trust.name.encode())


def _is_provisional(home: Home) -> bool:
    with contextlib.suppress(OSError, SetupError):
        return home.admin_secret().startswith(PROVISIONAL)
    return False
