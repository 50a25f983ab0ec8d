"""A front's part in a move: which cluster answers now, and the gateways to the other one."""

import asyncio
import contextlib
import enum
import logging
from collections.abc import Awaitable, Callable

from cairn.cluster.deployment.access import Access
from cairn.cluster.deployment.certificates import replacement_mark
from cairn.cluster.directory import ROTATIONS_KEY
from cairn.cluster.front import Front
from cairn.move import custody, cutover, pairing, source, space, target, tunnel
from cairn.move.channel import Gateway, Peer
from cairn.move.cutover import Arrival, Departure, Handover, Phase
from cairn.move.driver import Driver
from cairn.move.pairing import ARRIVAL_PORT, DEPARTURE_PORT, Farewell, Invitation
from cairn.move.partner import FOLLOW_INTERVAL_S, SYNC_INTERVAL_S, Partner, introduce
from cairn.move.state import HURRIED_POLL_S, Watch, carry_out
from cairn.move.taking_up_keys import DATING_INTERVAL_S, date_restored_key, retire_stray_keys
from cairn.move.waking import wake_peers
from cairn.net.rpc.peers import remote
from cairn.runtime.errors import Unavailable
from cairn.runtime.tasks import Tasks
from cairn.services.budget.declaring import Declarer
from cairn.services.budget.governor import Governor, Throttle
from cairn.storage.log import read_key

logger = logging.getLogger(__name__)

ANNOUNCE_RETRY_S = 0.1
ENQUIRY_INTERVAL_S = 1.0


class Stage(enum.Enum):
    STARTING = enum.auto()
    STANDING_BY = enum.auto()
    SERVING = enum.auto()
    SEALED = enum.auto()
    RETIRED = enum.auto()


class Usher:
    def __init__(
        self,
        access: Access,
        bind_address: Callable[[str], str],
        find_backlog: Callable[[], Awaitable[str | None]],
    ) -> None:
        self.stage = Stage.STARTING
        self.peer: Peer | None = None
        """The cluster that this one is moving to, or else the one that is moving here."""
        self.arrivals, self.departures = tunnel.Exit(), tunnel.Exit()
        """Where requests come out that the old cluster, and the new one, send here."""
        self.on_retirement: list[Callable[[], None]] = []
        self.tasks = Tasks()
        self._access = access
        self._bind_address = bind_address
        self._find_backlog = find_backlog
        self._target = target.Target(access)
        self._changed = asyncio.Event()
        self._gateway: Gateway | None = None
        self._driver: Driver | None = None
        self._old = pairing.old_partner(access)
        self._partners: dict[int, Partner] = {}
        """By the port at which each calls."""
        self._heir = ""
        self._former_heir = ""
        """The standby of an aborted move."""
        self._farewell: Farewell | None = None
        self._is_announced = False
        self._has_started = False

    async def open(self) -> None:
        """Do what needs no log and no workers. A standby cluster can be paired after this."""
        home = self._access.home
        if home.farewell_file.exists():
            farewell = pairing.read_farewell(home.farewell_file)
            new = pairing.new_partner(self._access, farewell.invitation)
            new.is_current = True  # The log may be gone for good.
            self._partners[DEPARTURE_PORT] = new
            self._retire(farewell)
        elif home.pairing_file.exists() and not replacement_mark(home):
            gateway = Gateway()
            gateway.provide(self._target, *target.OFFERED)
            gateway.provide(self.arrivals, *tunnel.OFFERED)
            gateway.provide(self._old, introduce)
            self._partners[ARRIVAL_PORT] = self._old
            await self._listen(gateway, ARRIVAL_PORT)
        self.tasks.repeat(self._sync_keys, SYNC_INTERVAL_S)
        self.tasks.repeat(self._follow_removals, FOLLOW_INTERVAL_S)

    def attend(self, front: Front) -> None:
        """Start the front's services if, and when, this cluster is the one that signs."""
        self._front = front
        self._target.front = front
        self._watch = Watch(lambda: self._access.log, front.cluster, self._adapt)
        if self.stage is not Stage.RETIRED:
            self.tasks.repeat(self._watch.step, HURRIED_POLL_S)
            self.tasks.repeat(self._enquire, ENQUIRY_INTERVAL_S)

    @property
    def handover(self) -> Handover | None:
        """The one that this cluster has committed."""
        return self._farewell.handover if self._farewell else None

    async def changed(self, timeout_s: float) -> None:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(timeout_s):
                await self._changed.wait()

    async def announce(self) -> None:
        """Return once the new cluster is known to have the handover."""
        if self._farewell and self.peer and not self._is_announced:
            await self.peer.call(target.ask, self._farewell.handover)
            self._is_announced = True

    async def _sync_keys(self) -> None:
        for partner in list(self._partners.values()):
            await partner.sync()

    async def _follow_removals(self) -> None:
        """The cluster that forwards keeps its connections open, and so both hear of new keys."""
        for partner in list(self._partners.values()):
            await partner.follow()
        if self.peer and self.stage in (Stage.STANDING_BY, Stage.RETIRED):
            self.peer.dial_all()

    async def _read_invitation(self) -> Invitation:
        """Also takes up the keys of the cluster that made it."""
        invitation = await pairing.stored_invitation(self._access.log)
        if self._heir != invitation.cluster_id:
            new = pairing.new_partner(self._access, invitation)
            await new.sync()
            self._partners[DEPARTURE_PORT] = new
        return invitation

    async def _enquire(self) -> None:
        """A standby asks for the handover too, as the link may work in only one direction."""
        arrival, peer = self._watch.standing.arrival, self.peer
        if self.stage is not Stage.STANDING_BY or arrival is None or peer is None:
            return
        if (terms := await pairing.stored_terms(self._access.log)) and terms.addresses:
            peer.addresses = terms.addresses  # The old cluster's nodes may have changed.
        if arrival.locked_key and (handover := await peer.call(read_handover)):
            await target.ask.function(self._target, handover)

    async def _adapt(self) -> None:
        standing, access = self._watch.standing, self._access
        if self.stage is Stage.RETIRED:
            return
        if access.charter.is_standby and standing.arrival is None:
            raise Unavailable("The view is older than the pairing")
        if standing.is_arriving:
            if (terms := await pairing.stored_terms(access.log)) and terms.addresses:
                await self._old.sync()
                self.peer = self.peer or Peer(terms.addresses, self._old)
            if self.stage is Stage.STARTING:
                await target.record_profile(access)
            self._front.service(Throttle)
            self._front.service(Declarer)  # Or its settings are unknown if it is down at the end.
            if standing.arrival and standing.arrival.is_import:  # It compacts on the way in.
                self._front.service(Governor)
            self._enter(Stage.STANDING_BY)
        elif standing.departure and standing.departure.handover:
            invitation = await self._read_invitation()
            self._retire(Farewell(invitation, standing.departure.handover))
        else:
            if not self._has_started:
                if self.stage is Stage.STARTING:
                    await retire_stray_keys(access, standing.arrival)
                await date_restored_key(access.log)
                if await read_key(access.log, ROTATIONS_KEY) != self._front.cluster.view.rotations:
                    raise Unavailable("The view is older than the signing key")
                self._take_up_service(standing.arrival)
            self._enter(Stage.SEALED if standing.phase is Phase.SEALED else Stage.SERVING)
            await self._match_departure(standing.departure)

    def _take_up_service(self, arrival: Arrival | None) -> None:
        if arrival is not None and (key := custody.install(self._access.home, arrival)):
            self.tasks.spawn(custody.guard(self._access.home, key))
        self._has_started = self._target.is_serving = True
        self._front.start()
        if arrival is not None:
            self._front.tasks.spawn(self._keep_dating_key())
        self._front.tasks.spawn(wake_peers(self._front, lambda: self.stage is Stage.SERVING))

    async def _keep_dating_key(self) -> None:
        while self.stage is not Stage.RETIRED:
            await asyncio.sleep(DATING_INTERVAL_S)
            if self._front.is_in_charge():
                with contextlib.suppress(Unavailable):
                    await date_restored_key(self._access.log, DATING_INTERVAL_S)

    async def _match_departure(self, departure: Departure | None) -> None:
        """The gateway is open only to the last standby, and gives data only while the move lasts.

        After an abort it still takes requests, as DNS may lead to the standby for days.
        Replacing this cluster's secrets ends both, and the move.
        """
        heir, former_heir = departure.target if departure else "", ""
        if departure and departure.phase is Phase.ABORTED:
            heir, former_heir = "", heir
        if (heir, former_heir) == (self._heir, self._former_heir):
            return
        self._stop_driving()
        if self._gateway:
            self._gateway.close()
            if self.peer and self._heir:
                self.peer.close()
        self._heir, self._former_heir, self._gateway = "", "", None
        if departure and await pairing.is_invitation_void(self._access):
            for swap in cutover.abort(departure):
                if await carry_out(self._access.log, swap):
                    logger.warning("The move is aborted, as the secrets have been replaced.")
        elif former_heir:
            invitation = await self._read_invitation()
            gateway = Gateway()
            gateway.provide(self.departures, *tunnel.OFFERED)
            gateway.decline(
                "The move was aborted", *source.OFFERED, space.read_names, read_handover
            )
            await self._listen(gateway, DEPARTURE_PORT)
            self._former_heir, self._gateway = former_heir, gateway
        elif heir:
            invitation = await self._read_invitation()
            gateway = Gateway()
            gateway.provide(
                source.Source(self._access, self._front.cluster), *source.OFFERED, space.read_names
            )
            await self._open_to_heir(gateway, invitation)
            self.peer = Peer(invitation.addresses, self._partners[DEPARTURE_PORT])
            self.peer.dial_all()
            self._driver = Driver(
                self._front, self._access, self._watch, self.peer, self._find_backlog
            )

    async def _open_to_heir(self, gateway: Gateway, invitation: Invitation) -> None:
        gateway.provide(self.departures, *tunnel.OFFERED)
        gateway.provide(self, read_handover)
        await self._listen(gateway, DEPARTURE_PORT)
        self._heir, self._gateway = invitation.cluster_id, gateway

    def _retire(self, farewell: Farewell) -> None:
        invitation = farewell.invitation
        if self.peer is None or self._heir != invitation.cluster_id:
            self.peer = Peer(invitation.addresses, self._partners[DEPARTURE_PORT])
        self._farewell = farewell
        self.tasks.spawn(self._see_off(farewell))
        self._enter(Stage.RETIRED)
        for callback in self.on_retirement:
            callback()

    async def _see_off(self, farewell: Farewell) -> None:
        self._stop_driving()
        self.tasks.spawn(asyncio.to_thread(custody.retire, self._access.home, farewell))
        if self._heir != farewell.invitation.cluster_id:
            if self._gateway:
                self._gateway.close()
            self.tasks.spawn(self._open_to_heir(Gateway(), farewell.invitation))
        while not self._is_announced:
            with contextlib.suppress(Unavailable):
                await self.announce()
            await asyncio.sleep(ANNOUNCE_RETRY_S)
        logger.info("The server has moved. This front forwards every request.")

    def _stop_driving(self) -> None:
        if self._driver is not None:
            self._driver.tasks.cancel()
            self._driver = None

    def _enter(self, stage: Stage) -> None:
        if stage is not self.stage:
            self.stage = stage
            self._changed.set()
            self._changed = asyncio.Event()

    async def _listen(self, gateway: Gateway, port: int) -> None:
        address = self._bind_address(self._access.entry().address(port))
        await gateway.open(address, self._partners[port])


@remote("move.read_handover")
async def read_handover(usher: Usher) -> Handover | None:
    return usher.handover
