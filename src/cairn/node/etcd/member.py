"""A node's member of etcd, which runs only when its vote can do no harm.

If the log has a leader, the node discards its copy and joins as a learner. If it has none, the
supervisors compare their copies, and `recovery.decide` says who starts.
"""

import asyncio
import contextlib
import logging
from collections.abc import Callable

from msgspec.structs import replace

from cairn.cluster.commit.ensembles import serve_ledger
from cairn.cluster.commit.proxy import serve_as_commit_proxy
from cairn.cluster.deployment.access import Access
from cairn.cluster.deployment.allowances import allowances
from cairn.cluster.deployment.roster import ROSTER_KEY, NodeEntry
from cairn.cluster.ownership.links import ROUND_S, LinkWatch
from cairn.net.rpc.peers import Server
from cairn.node.directories import NodeDirectory
from cairn.node.etcd import audit, wiping
from cairn.node.etcd import standing as calls
from cairn.node.etcd.control import Control
from cairn.node.etcd.joining import Joining
from cairn.node.etcd.leading import LOOK_INTERVAL_S
from cairn.node.etcd.leaps import Leaps, note_leap
from cairn.node.etcd.process import EtcdProcess, UnusableCopy
from cairn.node.etcd.pulse import Pulse
from cairn.node.etcd.record_check import RecordCheck
from cairn.node.etcd.recovery import Found, Plan, Reseed, Resume, Testimony, Wait, decide, excuse
from cairn.node.etcd.standing import Admission, Phase, Standing, ask_each
from cairn.node.etcd.upkeep import purge_released_files, shrink_database
from cairn.node.etcd.warden import Warden
from cairn.node.set_aside import Declaration, Keeper, known_declarations
from cairn.runtime.clock import monotonic_s
from cairn.runtime.errors import Unavailable
from cairn.runtime.tasks import Tasks
from cairn.storage.ledger import Ledger
from cairn.storage.logs.etcd import is_leader

logger = logging.getLogger(__name__)

RETRY_S = 0.2
MOST_LEDGER_BYTES = 96 << 20
"""Of records that wait for the vault. One shard's must fit in one message."""
UPKEEP_INTERVAL_S = 1.0
TESTIMONY_TIMEOUT_S = 30.0
TIE_TIMEOUT_S = 3.0
FIRST_PATIENCE_S, LAST_PATIENCE_S = 15.0, 120.0
"""How long a start may take. It doubles each time it runs out, as the machine may be slow.

Other plans are barred for as long, so a start that fails by itself must not lengthen it."""
ENDORSEMENT_MARGIN_S = 2.0
ELECTION_PATIENCE_S = 10.0
LEADERLESS_ROUNDS = 5
COMPLAIN_AFTER_S = 10.0
LOSS_DECLARED_S = 10.0
"""`cairn node lost` repeats itself until the log is back, so the word need not be kept."""


class Member:
    def __init__(
        self,
        access: Access,
        directory: NodeDirectory,
        links: LinkWatch,
        on_line: Callable[[str, bytes], None],
        run_id: str,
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
        self._control = Control(self._entry.log_address, access.credentials)
        self._auditor = audit.Auditor(
            access, self._control, directory.etcd_audit, self._step_aside, self._announce_tie
        )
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
        self._keeper.after_setting_aside = self._leave_old_seat
        self._leaps = Leaps(access, directory.last_leap)
        self._wiper = wiping.Wiper(directory, self._control, self._process.kill)
        self._phase = Phase.OUTSIDE
        self._tasks = Tasks()
        self._patience_s = FIRST_PATIENCE_S
        self._leader_seen_at = self._state_since = monotonic_s()
        self._endorsed: tuple[Plan | None, float] = (None, 0.0)
        self._lost: tuple[list[str], float] = ([], 0.0)
        self._idle_seats: set[int] = set()
        """Of nodes that have lost their copies. This one holds all that they acknowledged."""
        self._last_outcome: Plan | Wait | None = None

    @property
    def state(self) -> str:
        return (self._is_seated and self._pulse.complaint) or self._state

    @property
    def is_voting(self) -> bool:
        return self._is_seated and not self._pulse.complaint

    @property
    def _is_seated(self) -> bool:
        """Its etcd has run ever since it last voted, so it may vote again at any moment."""
        return self._phase is Phase.VOTING and self._process.is_running

    def start(self, server: Server) -> None:
        server.provide(self, calls.standing, calls.testimony, calls.endorse, calls.declare_lost)
        server.provide(self, calls.note_idle_seats)
        server.provide(self._warden, calls.admit, calls.promote)
        server.provide(self._keeper, known_declarations)
        server.provide(self._leaps, note_leap)
        serve_as_commit_proxy(server, self._access.log)
        crowded_bytes = min(allowances(self._access.charter).log // 4, MOST_LEDGER_BYTES)
        ledger = Ledger(self._directory.ledger, crowded_bytes)
        ledger.is_offered = lambda: self._process.has_had_fit_program
        serve_ledger(server, ledger, self._access.log, self._tasks, self.before_erasing)
        self._tasks.repeat(self._hold_log, UPKEEP_INTERVAL_S)
        self._tasks.repeat(self._live_once, RETRY_S)
        self._tasks.repeat(self._keep_small, UPKEEP_INTERVAL_S)
        self._tasks.repeat(self._feel_pulse, UPKEEP_INTERVAL_S)
        self._tasks.repeat(self._wipe, wiping.LOOK_INTERVAL_S)
        self._tasks.repeat(self._audit, audit.INTERVAL_S)
        self._tasks.repeat(self._warden.tend, UPKEEP_INTERVAL_S)
        self._tasks.repeat(self._warden.hand_over_if_slow, LOOK_INTERVAL_S)
        self._tasks.repeat(self._yield_lead_if_slow, ROUND_S)

    async def stop(self, *, is_gentle: bool) -> None:
        while is_gentle and self._is_seated and not self._is_wanted() and await self._has_leader():
            await asyncio.sleep(RETRY_S)  # The removal of its seat may need this member's vote.
        if is_gentle:
            await self._process.resign()
        self._tasks.cancel()
        await self._process.kill()
        await self._auditor.close()
        await self._control.close()

    async def standing(self) -> Standing:
        has_leader = leads = False
        release, database_bytes = "", 0
        if self._process.is_running:
            with contextlib.suppress(Unavailable):
                status = await self._control.status()
                # A learner never stands for election, so it never notices that its leader is gone.
                has_leader = bool(status.leader) and not status.isLearner
                leads = is_leader(status) and self._is_seated
                release, database_bytes = status.version, status.dbSize
        roster = self._access.charter.roster
        is_stalled = self._phase is Phase.LEARNING and self._joining.is_stalled
        return Standing(self._phase, has_leader, leads, roster, release, database_bytes, is_stalled)

    async def testimony(self) -> Testimony:
        try:
            copy = await self._process.read_copy()
            is_outside = copy is None and self._phase is Phase.OUTSIDE
            is_damaged = is_outside and await self._process.has_ever_written()
        except UnusableCopy as trouble:
            return Testimony(None, has_remains=True, trouble=str(trouble))
        has_remains = is_damaged or self._access.charter.has_run or self._directory.has_fragments()
        if copy and self._idle_seats:
            copy = replace(copy, placeholders=sorted({*copy.placeholders, *self._idle_seats}))
        return Testimony(copy, self._is_seated, has_remains)

    async def endorse(self, plan: Plan, seconds: float) -> bool:
        endorsed, until = self._endorsed
        if plan != endorsed and monotonic_s() < until:
            return False
        self._endorsed = (plan, max(until, monotonic_s() + seconds))
        if isinstance(plan, Resume):
            self._idle_seats = set()  # A disk may have been put back.
        # A learner may have been promoted unawares, and the plan has not counted on its vote.
        if isinstance(plan, Reseed) or self._phase is Phase.LEARNING:
            await self._process.kill()
        return True

    async def note_idle_seats(self) -> None:
        """One of the only two copies is about to go, which would look like the loss of a majority.

        It is none, as a read through the quorum brings this copy all that the empty seats had.
        """
        seats, call = await self._control.seats(), self._dialer.call
        nodes = self._access.charter.roster.storage()
        heard = await ask_each(nodes, lambda at: call(at, calls.testimony), TIE_TIMEOUT_S)
        bare = {n for n, t in heard.items() if not (t.copy or t.trouble or t.is_unbroken)}
        addresses = {node.log_peer_address for node in nodes if node.name in bare}
        await self._control.read(ROSTER_KEY)
        self._idle_seats |= {
            s.member_id for s in seats if s.address in addresses and not s.is_learner
        }

    def declare_lost(self, declarations: list[Declaration]) -> None:
        self._keeper.note(declarations)
        self._lost = ([each.node for each in declarations], monotonic_s() + LOSS_DECLARED_S)

    async def before_erasing(self) -> None:
        await self._keeper.before_erasing()

    async def _leave_old_seat(self) -> None:
        """Its log may differ from the others' in what it has committed, which Raft never mends."""
        if self._is_seated:
            await self._process.kill()

    async def _hold_log(self) -> None:
        await self._keeper.hold_log(self._process.is_running)

    async def _live_once(self) -> None:
        """Try to get in, and if that works, stay until etcd ends."""
        try:
            await self._enter()
            self._phase, self._endorsed = Phase.VOTING, (None, 0.0)
            self._patience_s = FIRST_PATIENCE_S
            self._pulse.reset()
            self._joining.note_success()
            self._say("voting")
            await self._stay()
            self._leader_seen_at = monotonic_s()
            self._say("stopped")
        except (Unavailable, OSError) as reason:
            if self._phase is Phase.LEARNING:
                self._joining.note_failure(str(reason))
            self._say(str(reason))
        finally:
            await self._process.kill()
            self._phase = Phase.OUTSIDE

    async def _stay(self) -> None:
        """Return when etcd ends or hangs, or must stop because only its copy can revive the log."""
        leaderless = 0
        while await self._process.outlasts(UPKEEP_INTERVAL_S):
            leaderless = 0 if await self._has_leader() else leaderless + 1
            if leaderless >= LEADERLESS_ROUNDS:
                with contextlib.suppress(Unavailable):
                    standings = await self._survey()
                    if self._pulse.is_hung and self._can_return(standings):
                        logger.warning("etcd has hung. Starting it again.")
                        return
                    plan, _ = await self._deliberate(standings)
                    if plan == Reseed(self._entry.name):
                        return

    def _can_return(self, standings: dict[str, Standing]) -> bool:
        """Otherwise an end to this member would have the log wait for nodes that are down."""
        is_everyone = len(standings) == len(self._access.charter.roster.storage())
        return is_everyone or any(each.has_leader for each in standings.values())

    async def _enter(self) -> None:
        standings = await self._survey()
        nodes = self._access.charter.roster.storage()
        if any(each.has_leader for each in standings.values()):
            self._leader_seen_at = monotonic_s()
            await self._process.choose_program([each.release for each in standings.values()])
            leader = self._leader_among(standings)
            await self._joining.require_ready(standings[leader.name].database_bytes)
            await self._join(leader.address())
            return
        voting = sum(each.phase is Phase.VOTING for each in standings.values())
        is_recent = monotonic_s() - self._leader_seen_at < ELECTION_PATIENCE_S
        if voting > len(nodes) // 2 and is_recent:
            # Spares the others the reading of their logs in the middle of a failover.
            raise Unavailable("waiting for an election")
        await self._recover(standings)

    async def _survey(self) -> dict[str, Standing]:
        access = self._access
        nodes = access.charter.roster.storage()
        standings = await ask_each(nodes, lambda at: self._dialer.call(at, calls.standing))
        for each in standings.values():
            if each.roster.version > access.charter.roster.version:
                await access.remember(each.roster, access.charter.budget_bytes)
                raise Unavailable("learning of changes to the cluster")
        return standings

    def _leader_among(self, standings: dict[str, Standing]) -> NodeEntry:
        for node in self._access.charter.roster.storage():
            if node.name in standings and standings[node.name].is_leader:
                return node
        raise Unavailable("waiting for the leader")

    async def _join(self, leader: str) -> None:
        await self._keeper.before_erasing_log()
        admission = await self._dialer.call(leader, calls.admit, self._entry, self._run_id)
        self._joining.begin()
        self._phase = Phase.LEARNING
        self._say("catching up")
        # The old seat's removal has committed, so a quorum holds all that this copy acknowledged.
        self._idle_seats = set()
        self._auditor.forget()
        self._wiper.forget()
        await self._process.start_empty(admission.peers, is_founding=False)
        await self._process.persist(lambda: self._earn_vote(admission))
        await self._process.persist(lambda: self._control.read(ROSTER_KEY))

    async def _earn_vote(self, admission: Admission) -> None:
        """Judged by the files, as etcd often takes 7 s to open its port, and others are waiting."""
        copy = await self._process.read_copy()
        index = copy.position[1] if copy else 0
        await self._joining.note_progress(index)
        if index < admission.index:
            raise Unavailable("catching up")
        leader = self._leader_among(await self._survey())
        await self._dialer.call(leader.address(), calls.promote, admission.member_id)

    async def _deliberate(self, standings: dict[str, Standing]) -> tuple[Plan, list[NodeEntry]]:
        """The plan, and the nodes on whose word it rests."""
        nodes, call = self._access.charter.roster.storage(), self._dialer.call
        answering = [node for node in nodes if node.name in standings]
        heard = await ask_each(answering, lambda at: call(at, calls.testimony), TESTIMONY_TIMEOUT_S)
        lost, until = self._lost
        plan = decide([n.name for n in nodes], heard, lost if monotonic_s() < until else ())
        previous, self._last_outcome = self._last_outcome, plan
        if isinstance(plan, Wait):
            self._process.allow_retrial()
            raise Unavailable(excuse(plan, previous))
        self._auditor.is_only_copy = sum(each.copy is not None for each in heard.values()) < 2
        return plan, [node for node in nodes if node.name in heard]

    async def _recover(self, standings: dict[str, Standing]) -> None:
        plan, witnesses = await self._deliberate(standings)
        if not _has_part(plan, self._entry.name):
            trouble = (await self.testimony()).trouble
            raise Unavailable(f"waiting for others to start the log{trouble and f', as {trouble}'}")
        await self._process.choose_program(None)
        patience_s, began = self._patience_s, monotonic_s()
        call, seconds = self._dialer.call, patience_s + ENDORSEMENT_MARGIN_S
        votes = await ask_each(witnesses, lambda at: call(at, calls.endorse, plan, seconds))
        if sum(votes.values()) < len(witnesses):
            raise Unavailable("waiting for the others to agree")
        self._phase = Phase.STARTING
        self._say("starting")
        logger.info("Starting the log: %s", plan)
        try:
            async with asyncio.timeout(began + patience_s - monotonic_s()):
                await self._carry_out(plan, witnesses)
        except TimeoutError:
            self._patience_s = min(patience_s * 2, LAST_PATIENCE_S)
            raise Unavailable("the log did not start in time") from None

    async def _carry_out(self, plan: Plan, nodes: list[NodeEntry]) -> None:
        if isinstance(plan, Found):
            peers = {node.name: node.log_peer_address for node in nodes}
            await self._process.start_empty(peers, is_founding=True)
        else:
            if isinstance(plan, Reseed):
                logger.warning("The log has lost members. Rebuilding it from this node's copy.")
                await self._leap(nodes, commits_all=True)
                await self._process.make_seed()
            elif plan.leaps:
                await self._leap(nodes, commits_all=False)
            await self._process.start_from_disk()
        await self._process.persist(lambda: self._control.read(ROSTER_KEY))

    async def _leap(self, witnesses: list[NodeEntry], *, commits_all: bool) -> None:
        known = await self._leaps.exchange(witnesses)
        term = await self._process.leap(known, commits_all=commits_all)
        await self._leaps.exchange(witnesses, term)

    async def _feel_pulse(self) -> None:
        if self._is_seated and not self._process.is_paused:
            await self._pulse.probe(may_lag=self._links.verdict.is_slow)

    async def _wipe(self) -> None:
        if self.is_voting:
            await self._wiper.wipe_if_due(len(self._access.charter.roster.storage()))

    async def _audit(self) -> None:
        if self._is_seated:
            await self._auditor.require_sound()

    async def _announce_tie(self) -> None:
        nodes, call = self._access.charter.roster.storage(), self._dialer.call
        await ask_each(nodes, lambda at: call(at, calls.note_idle_seats), 2 * TIE_TIMEOUT_S)

    def _step_aside(self, reason: str) -> None:
        logger.error("This node is copying the log afresh: %s", reason)
        self._process.condemn(reason)

    async def _keep_small(self) -> None:
        if self._is_seated:
            await asyncio.to_thread(purge_released_files, self._process.data)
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
                    while not any(each.is_leader for each in (await self._survey()).values()):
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


def _has_part(plan: Plan, name: str) -> bool:
    if isinstance(plan, Found):
        return True
    return name == plan.node if isinstance(plan, Reseed) else name in plan.nodes
