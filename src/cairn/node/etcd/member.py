"""A node's member of etcd, which always starts on an empty directory.

If the log has a leader, the node discards its copy and joins as a learner. If it has none, the
supervisors compare their copies, and one of them founds a new generation (`founder`).
"""

import asyncio
import contextlib
import logging
import secrets
from collections.abc import Awaitable, Callable, Mapping, Sequence
from functools import partial

from cairn.cluster.commit.ensembles import Ledgers, relay_fence
from cairn.cluster.commit.proxy import serve_as_commit_proxy
from cairn.cluster.deployment.access import Access
from cairn.cluster.deployment.allowances import allowances
from cairn.cluster.deployment.home import SetupError
from cairn.cluster.ownership.links import ROUND_S, LinkWatch
from cairn.cluster.roster import NodeEntry
from cairn.net.rpc.peers import Server
from cairn.node.directories import NodeDirectory
from cairn.node.etcd import audit, copy_files, wiping
from cairn.node.etcd import standing as calls
from cairn.node.etcd.awaited_ledgers import AwaitedLedgers
from cairn.node.etcd.control import Control
from cairn.node.etcd.copy_files import GENERATION_KEY, Copy, generation_row
from cairn.node.etcd.founder import Founder
from cairn.node.etcd.joining import Joining
from cairn.node.etcd.leading import LOOK_INTERVAL_S
from cairn.node.etcd.origin import OriginCheck
from cairn.node.etcd.own_copy import OwnCopy, fold_base, read_base
from cairn.node.etcd.process import EtcdProcess
from cairn.node.etcd.pulse import Pulse
from cairn.node.etcd.record_check import RecordCheck
from cairn.node.etcd.recovery import Generation, Testimony, never_seated
from cairn.node.etcd.standing import Admission, Founding, Phase, Standing, Ticket, survey
from cairn.node.etcd.upkeep import shrink_database
from cairn.node.etcd.wal import DamagedCopy
from cairn.node.etcd.warden import Warden
from cairn.node.ledger_process import LedgerProcess
from cairn.node.set_aside import Keeper
from cairn.runtime.clock import monotonic_s
from cairn.runtime.errors import Unavailable
from cairn.runtime.tasks import Tasks, aligned_rest_s
from cairn.storage.log import Change
from cairn.storage.logs.etcd import is_leader
from cairn.storage.logs.etcd_requests import OPEN_KEY

logger = logging.getLogger(__name__)

RETRY_S = 0.2
UPKEEP_INTERVAL_S = 1.0
ELECTION_PATIENCE_S = 10.0
COPY_INTERVAL_S = 0.25
LEADERLESS_ROUNDS = 2
FOUNDER_PATIENCE_S = 3.0
"""After a node was last heard to be founding. On starved cores it may miss a round."""
COMPLAIN_AFTER_S = 10.0
_FAILURES = (Unavailable, OSError, DamagedCopy)


class Member:
    def __init__(
        self,
        access: Access,
        directory: NodeDirectory,
        links: LinkWatch,
        on_line: Callable[[str, bytes], None],
        run_id: str,
        force_after_s: float,
    ) -> None:
        self._state = "looking for the others"
        self._run_id = run_id
        self._access = access
        self._directory = directory
        self._dialer = access.dialer
        self._links = links
        # Not `is_voting`: behind a slow leader, every follower may be out of touch.
        links.is_voting = lambda: self._is_seated and not self._pulse.is_silent
        self._entry = access.entry()
        self._process = EtcdProcess(access, directory, on_line)
        self._copy = OwnCopy(access, self._process, on_line)
        self._origin = OriginCheck(access, directory, self._copy)
        self._founder = Founder(access, self._copy, force_after_s)
        self._awaited = AwaitedLedgers(access, force_after_s) if force_after_s else None
        self._control = Control(self._entry.log_address, access.credentials)
        self._auditor = audit.Auditor(access, self._control, self._step_aside)
        records = RecordCheck(
            self._entry.log_address, self._control, access.credentials, self._step_aside
        )
        self._warden = Warden(
            access,
            self._control,
            lambda: self._is_seated,
            self._auditor.require_sound,
            records.require_sound,
        )
        self._pulse = Pulse(self._control)
        self._joining = Joining(directory)
        self._keeper = Keeper(access, directory)
        self._wiper = wiping.Wiper(directory, self._control, self._process.kill)
        self._ledger = LedgerProcess(
            access,
            directory,
            on_line,
            lambda: self._process.has_had_fit_program,
            self.before_erasing,
        )
        self._phase = Phase.OUTSIDE
        self._generation: Generation | None = None
        self._tasks = Tasks()
        self._life: asyncio.Task[None] | None = None
        self._changing = asyncio.Lock()
        """Held while a member is ended or started."""
        self._ticket = self._failure = ""
        self._is_unbroken = False
        self._leaderless_rounds = 0
        self._leader_seen_at = self._state_since = monotonic_s()
        self._founder_awaited_until = 0.0

    @property
    def state(self) -> str:
        return (self._is_seated and self._pulse.complaint) or self._state

    @property
    def is_voting(self) -> bool:
        return self._is_seated and not self._pulse.complaint

    @property
    def voter_count(self) -> int:
        return self._pulse.voter_count if self.is_voting else 0

    @property
    def is_ledger_down(self) -> bool:
        return self._ledger.is_down

    @property
    def trusts_old_keys(self) -> bool:
        return self._process.trusts_old_keys

    @property
    def _is_seated(self) -> bool:
        """Its etcd has run ever since it last voted, so it may vote again at any moment."""
        return self._phase is Phase.VOTING and self._process.is_running

    def start(self, server: Server) -> None:
        access = self._access
        server.provide(self, calls.standing, calls.testimony, calls.end_member, calls.begin)
        server.provide(self._founder, calls.declare_lost)
        server.provide(self._warden, calls.admit, calls.promote)
        server.provide(self._copy, fold_base, read_base)
        server.provide(Ledgers(self._dialer, access.supervisor_of), relay_fence)
        serve_as_commit_proxy(server, access.log)
        self._ledger.start(server)
        self._tasks.repeat(self._look_around, RETRY_S)
        self._tasks.repeat(self._shrink, UPKEEP_INTERVAL_S)
        self._tasks.repeat(self._feel_pulse, UPKEEP_INTERVAL_S)
        self._tasks.repeat(self._wipe, wiping.LOOK_INTERVAL_S)
        self._tasks.repeat(self._audit, audit.INTERVAL_S)
        self._tasks.repeat(self._warden.tend, UPKEEP_INTERVAL_S)
        self._tasks.repeat(self._warden.hand_over_if_slow, LOOK_INTERVAL_S)
        self._tasks.repeat(self._yield_lead_if_slow, ROUND_S)
        if self._awaited:
            self._tasks.repeat(self._awaited.give_up_if_due, UPKEEP_INTERVAL_S)

    async def stop(self, *, is_gentle: bool) -> None:
        while is_gentle and self._is_seated and not self._is_wanted() and await self._has_leader():
            await asyncio.sleep(RETRY_S)  # The removal of its seat may need this member's vote.
        if is_gentle:
            await self._process.resign()
        self._ticket = ""
        self._tasks.cancel()
        await self._process.kill()
        await self._ledger.stop()
        await self._auditor.close()
        await self._control.close()

    async def pass_on_lead(self, heirs: Sequence[str]) -> bool:
        if leads := (await self.standing()).is_leader:
            await self._warden.hand_over(heirs, "as this node is draining")
        return leads

    async def standing(self) -> Standing:
        has_leader = leads = False
        release, database_bytes = "", 0
        if self._is_seated:
            with contextlib.suppress(Unavailable):
                status = await self._control.status()
                has_leader, leads = bool(status.leader), is_leader(status)
                release, database_bytes = status.version, status.dbSize
        return Standing(
            self._phase,
            has_leader,
            leads,
            self._access.charter.roster,
            release,
            database_bytes,
            is_stalled=self._phase is Phase.LEARNING and self._joining.is_stalled,
            generation=self._generation,
            is_founding=self._founder.is_founding,
            failure=self._failure,
        )

    async def testimony(self) -> Testimony:
        known = await asyncio.to_thread(copy_files.known_generation, self._directory.etcd)
        try:
            copy = await self._copy.read()
        except DamagedCopy as trouble:
            return Testimony(None, known=known, has_remains=True, trouble=str(trouble))
        has_run = self._access.charter.has_run or self._directory.has_fragments()
        is_unbroken = self._is_unbroken and copy.summary is not None and not copy.is_torn
        return Testimony(
            copy.summary, copy.seats, known, self._is_seated, is_unbroken, has_run or copy.is_torn
        )

    async def never_seated(self) -> list[str]:
        names = [node.name for node in self._access.charter.roster.storage()]
        return never_seated(names, {self._entry.name: await self.testimony()}, names)

    async def end_member(self) -> Ticket:
        async with self._changing:
            if await self._has_leader():
                raise Unavailable("The log has a leader")
            await self._end()
            self._ticket = secrets.token_hex(8)
            return Ticket(self._ticket, await self.testimony(), self._keeper.known())

    async def begin(self, ticket: str, founding: Founding) -> bool:
        # Shielded, as the files must not change once the lock is let go.
        return await asyncio.shield(self._tasks.spawn(self._begin(ticket, founding)))

    async def before_erasing(self) -> None:
        await self._origin.before_erasing()
        await self._keeper.before_erasing()

    def require_own_log(self) -> None:
        if self._origin.refusal:
            raise SetupError(self._origin.refusal)

    def renew_certificate(self) -> None:
        self._process.renew_certificate()

    async def join_again(self) -> None:
        logger.info("The log's member is started again, to take up the new keys")
        await self._process.resign()

    async def _begin(self, ticket: str, founding: Founding) -> bool:
        async with self._changing:
            if not ticket or ticket != self._ticket:
                return False
            self._ticket, generation = "", founding.generation
            if generation.name in generation.marks:
                # A silent node's workers may wake, and write to an ensemble that the log forgot.
                await self._ledger.draw_boot()
            try:
                await self._process.choose_program(None)
                await self._keeper.heed(founding.declarations)
                kept = Copy()
                with contextlib.suppress(DamagedCopy):
                    kept = await self._copy.read()
                await self._start_member(Phase.STARTING, generation, kept, founding.peers)
                self._life = self._tasks.spawn(self._live(partial(self._name, generation)))
            except _FAILURES as reason:
                self._fail(reason)
            return True

    async def _start_member(
        self, phase: Phase, generation: Generation, kept: Copy, peers: Mapping[str, str]
    ) -> None:
        await asyncio.to_thread(copy_files.prepare_for, self._directory.etcd, generation, kept)
        self._copy.forget()
        self._wiper.forget()
        await self._process.start(peers, generation.name, is_founding=phase is Phase.STARTING)
        self._phase, self._generation, self._failure = phase, generation, ""
        self._say("starting" if phase is Phase.STARTING else "catching up")

    async def _live(self, enter: Callable[[], Awaitable[None]]) -> None:
        """See a member that has just started through to its vote, and stay until etcd ends."""
        try:
            await self._process.persist(enter)
            await self._process.persist(self._require_open)
            await asyncio.to_thread(copy_files.drop_previous, self._directory.etcd)
            self._phase, self._is_unbroken, self._leaderless_rounds = Phase.VOTING, True, 0
            self._pulse.reset()
            self._joining.note_success()
            self._say("voting")
            while await self._process.outlasts(aligned_rest_s(COPY_INTERVAL_S)):
                if await self._copy.needs_care():
                    await self._keep_copy()
            self._say("stopped")
        except _FAILURES as reason:
            if self._phase is Phase.LEARNING:
                self._joining.note_failure(str(reason))
            self._fail(reason)
        finally:
            await self._process.kill()
            self._phase, self._generation = Phase.OUTSIDE, None

    async def _keep_copy(self) -> None:
        try:
            await self._process.unless_ended(self._copy.require_base())
            await self._copy.keep_small()
        except (Unavailable, OSError) as reason:
            logger.debug("The copy of the log cannot be kept small: %s", reason)
            await self._process.outlasts(UPKEEP_INTERVAL_S)

    async def _end(self) -> None:
        """Return once etcd has ended, and nothing of its life touches the files any more."""
        await self._process.kill()
        if self._life is not None:
            await asyncio.wait([self._life])

    async def _name(self, generation: Generation) -> None:
        """Only its own supervisor knows which generation a member is of, so it writes that row."""
        naming = Change([(GENERATION_KEY, None)], [generation_row(generation)])
        await self._control.commit(naming, is_loading=True)

    async def _require_open(self) -> None:
        if await self._control.read(OPEN_KEY) is None:
            raise Unavailable("The generation is still being loaded")

    async def _look_around(self) -> None:
        if self._is_seated and await self._process.outlasts(UPKEEP_INTERVAL_S):
            self._leaderless_rounds += 1
            if await self._has_leader():
                self._note_leader()
            if self._leaderless_rounds < LEADERLESS_ROUNDS:
                return
        try:
            await self._seek_leader(await survey(self._access))
        except _FAILURES as reason:
            if self._phase in (Phase.OUTSIDE, Phase.STARTING):
                self._say(str(reason))

    async def _seek_leader(self, standings: dict[str, Standing]) -> None:
        led = {each.generation for each in standings.values() if each.has_leader}
        nodes, now = self._access.charter.roster.storage(), monotonic_s()
        async with self._changing:
            if self._is_seated and self._pulse.is_hung:
                logger.warning("etcd has hung. Starting it again.")
                await self._end()
            elif led and self._generation not in led and not await self._has_leader():
                await self._end()
        if led:
            self._note_leader()
            if self._phase is Phase.OUTSIDE:
                await self._join(standings)
            return
        if any(each.is_founding for each in standings.values()):
            self._founder_awaited_until = now + FOUNDER_PATIENCE_S
        if now < self._founder_awaited_until:
            raise Unavailable(self._failure or "starting")
        voting = sum(each.phase is Phase.VOTING for each in standings.values())
        if voting > len(nodes) // 2 and now - self._leader_seen_at < ELECTION_PATIENCE_S:
            # Spares the others the reading of their logs in the middle of a failover.
            raise Unavailable("waiting for an election")
        await self._founder.recover([node for node in nodes if node.name in standings])

    def _note_leader(self) -> None:
        self._leader_seen_at, self._leaderless_rounds = monotonic_s(), 0
        self._founder_awaited_until = 0.0
        self._founder.note_leader()
        self._copy.free_memory()

    def _leader_among(self, standings: dict[str, Standing]) -> NodeEntry:
        for node in self._access.charter.roster.storage():
            if node.name in standings and standings[node.name].is_leader:
                return node
        raise Unavailable("waiting for the leader")

    async def _join(self, standings: dict[str, Standing]) -> None:
        for each in standings.values():
            if each.has_leader and each.generation:
                await self._origin.require_same(each.generation)
        await self._process.choose_program([each.release for each in standings.values()])
        leader = self._leader_among(standings)
        if (generation := standings[leader.name].generation) is None:
            raise Unavailable("waiting for the leader")
        await self._joining.require_ready(standings[leader.name].database_bytes)
        await self._keeper.read_declarations()
        before = self._ticket, self._life
        admission = await self._dialer.call(
            leader.address(), calls.admit, self._entry, self._run_id
        )
        async with self._changing:
            if before != (self._ticket, self._life):
                raise Unavailable("waiting for others to start the log")
            self._ticket, self._is_unbroken = "", False
            # The old seat's end has committed, so a quorum holds all that this copy acknowledged.
            await self._start_member(Phase.LEARNING, generation, Copy(), admission.peers)
            self._joining.begin()
            self._life = self._tasks.spawn(self._live(partial(self._earn_vote, admission)))

    async def _earn_vote(self, admission: Admission) -> None:
        """Judged by the files, as etcd often takes 7 s to open its port, and others are waiting."""
        if await self._joining.look() < admission.index:
            await asyncio.sleep(RETRY_S)
            raise Unavailable("catching up")
        await self._joining.keep_looking(self._ask_for_vote(admission))

    async def _ask_for_vote(self, admission: Admission) -> None:
        await self._copy.require_base()
        leader = self._leader_among(await survey(self._access))
        await self._dialer.call(leader.address(), calls.promote, admission.member_id)

    async def _feel_pulse(self) -> None:
        if self._is_seated and not self._process.is_paused:
            await self._pulse.probe(may_lag=self._links.verdict.is_slow)

    async def _wipe(self) -> None:
        if self.is_voting:
            await self._wiper.wipe_if_due(len(self._access.charter.roster.storage()))

    async def _audit(self) -> None:
        if self._is_seated:
            await self._auditor.require_sound()
            await self._keeper.look_for_declaration()  # The status names a node that came back.

    def _step_aside(self, reason: str) -> None:
        if self._is_seated:
            logger.error("This node is copying the log afresh: %s", reason)
            self._process.abort()

    async def _shrink(self) -> None:
        if self._is_seated:
            allowance_bytes = allowances(self._access.charter).log
            await shrink_database(self._control, allowance_bytes, self._process.kill)

    async def _yield_lead_if_slow(self) -> None:
        """Every commit crosses the leader's link, and its heartbeats prevent an election.

        etcd's own handover must first bring an heir up to date, through that link, and gives up
        after a second. A pause needs no link, and leaves the member's vote as safe as it was.
        """
        nodes = self._access.charter.roster.storage()
        can_be_spared = self._links.count_voting_peers() > len(nodes) // 2
        if self._links.verdict.is_slow and can_be_spared and (await self.standing()).is_leader:
            logger.warning("Pausing the log's leader, so that another is elected")
            with self._process.paused(), contextlib.suppress(TimeoutError):
                async with asyncio.timeout(ELECTION_PATIENCE_S):
                    while not any(each.is_leader for each in (await survey(self._access)).values()):
                        await asyncio.sleep(RETRY_S)

    def _is_wanted(self) -> bool:
        return self._access.charter.roster.find(self._entry.name) is not None

    async def _has_leader(self) -> bool:
        return (await self.standing()).has_leader

    def _say(self, state: str) -> None:
        now = monotonic_s()
        if state != self._state:
            self._state, self._state_since = state, now
            logger.info("The log's member: %s", state)
        elif now - self._state_since > COMPLAIN_AFTER_S:
            self._state_since = now + 6 * COMPLAIN_AFTER_S
            logger.warning("The log's member is not voting: %s", state)

    def _fail(self, reason: Exception) -> None:
        self._failure = str(reason)
        self._say(self._failure)
