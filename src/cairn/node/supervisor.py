"""A node's first process. It keeps the others running, and serves the node's fragments."""

import asyncio
import contextlib
import logging
import os
import secrets
import shutil
import signal
from functools import partial
from importlib.metadata import version

from cairn.cluster.deployment import reserve_keys
from cairn.cluster.deployment.access import Access, roster_version
from cairn.cluster.deployment.allowances import allowances
from cairn.cluster.deployment.certificates import has_key
from cairn.cluster.deployment.fragments import serve_fragments
from cairn.cluster.deployment.home import Charter, Home, SetupError
from cairn.cluster.deployment.profiles import Configuration, node_profile
from cairn.cluster.deployment.release_check import directory_level
from cairn.cluster.deployment.reports import NodeReport, node_report
from cairn.cluster.deployment.strangers import find_estranged, other_trust_of
from cairn.cluster.directory import (
    BUDGET_KEY,
    DIVIDED_KEY,
    LEVEL_KEY,
    decode,
    encode,
)
from cairn.cluster.front_roles import Role, numbers_with
from cairn.cluster.levels import NEWEST_LEVEL, encode_level, parse_level
from cairn.cluster.ownership.links import ROUND_S, LinkWatch, compare_reach, echo, is_link_slow
from cairn.cluster.roster import ROSTER_KEY, Roster
from cairn.cluster.settings import Settings
from cairn.monitoring.activity import Board, add_activity, read_activity
from cairn.move.custody import holds_key
from cairn.net.rpc.peers import Server
from cairn.node import revocation
from cairn.node.directories import NodeDirectory
from cairn.node.disk import DiskMeter
from cairn.node.drain import drainer
from cairn.node.elector import Elector
from cairn.node.identity import (
    Run,
    has_joined_here,
    note_joined,
    require_no_twin,
    require_not_replaced,
    run_id_of,
)
from cairn.node.inherited_removals import InheritedRemovals
from cairn.node.launcher import STOP_AT_ONCE, Loan
from cairn.node.life_signs import seen_alive
from cairn.node.log_parts import log_part
from cairn.node.opening import stamp_log
from cairn.node.ports import Lane, bind_address, is_loopback, open_lanes, reserve_lanes
from cairn.node.process_logs import NodeLog, start_logging
from cairn.node.scrubbing import Scrubber
from cairn.node.set_aside import kept_copies
from cairn.node.settings import HttpSettings, ProcessSettings, StartSettings, TlsSettings
from cairn.node.sizing import worker_counts
from cairn.node.witnesses import Witnesses
from cairn.node.workers import Workers
from cairn.runtime.clock import monotonic_s
from cairn.runtime.randomness import chance
from cairn.runtime.tasks import Tasks
from cairn.storage.errors import UnknownFormat
from cairn.storage.log import Change, single
from cairn.storage.vault.fragment_files import FragmentFiles

logger = logging.getLogger("cairn.node.supervisor")

FOLLOW_INTERVAL_S = 0.5
FITNESS_INTERVAL_S = 2.0
SCRUB_INTERVAL_S = 60.0
COMING_BACK_S = 10.0
LOCAL_CONNECT_TIMEOUT_S = 20.0
"""Nodes on one machine lose no packets, but all shake hands at once on the same cores. If they gave
up as soon as usual, each round of handshakes could be too late, for ever."""
_NO_POLL_PORTS = "This node has no ports for long-polls, so a proxy must use the usual ones."
_SHUT_OUT = (
    "This machine's secrets/ are from before a node was removed or replaced. Unless it "
    "was this one, copy secrets/ and cluster.json from another node, and start again."
)


class Supervisor:
    def __init__(
        self, home: Home, name: str, directory: NodeDirectory, settings: Settings, loan: Loan | None
    ) -> None:
        self._access = Access(home, name, f"unix:{directory.run.socket_path('supervisor')}")
        if self._access.charter.is_local:
            self._access.dialer.connect_timeout_s = LOCAL_CONNECT_TIMEOUT_S
        self._entry = self._access.entry()
        self._directory = directory
        self._loan = loan
        self._release = version("cairn-homeserver")
        self._drain_timeout_s = settings.of(ProcessSettings).drain_timeout
        self._run = Run(secrets.token_hex(4))
        require_not_replaced(directory, self._entry)
        log = NodeLog(name, directory.process_logs, allowances(self._access.charter).process_logs)
        start_logging("supervisor", settings.of(ProcessSettings).log_level, log.write)
        counts = worker_counts(self._access.charter, self._entry, settings.of(ProcessSettings))
        ports = self._open_lanes(settings.of(HttpSettings), counts.fronts)
        ports += [(Role.WRITES, loan.lanes)] if loan and loan.lanes else []
        self._workers = Workers(self._access, directory, settings, counts, ports, log.take_line)
        self._scrubber: Scrubber | None = None
        self._files: FragmentFiles | None = None
        self._witnesses = Witnesses(self._access, name)
        self._tasks = Tasks()
        own_address = self._access.address_of(self._entry)
        self._links = LinkWatch(
            self._access.dialer, self._tasks, name, own_address, self._other_stores
        )
        self._log_part = log_part(
            self._access,
            directory,
            self._links,
            log.take_line,
            self._run.id,
            settings.of(StartSettings),
        )
        self._drainer = drainer.Drainer(self._access, self._log_part, self._run.id)
        self._meter = DiskMeter(directory.path)
        self._server = Server()
        self._server.provide(
            Configuration(settings, settings.of(TlsSettings).certificate), node_profile
        )
        self._stop: asyncio.Future[bool] = asyncio.get_running_loop().create_future()
        """Its result says whether to drain first."""
        self.must_start_again = False
        """It has stopped because it was evicted, that was called off, or it has a new key."""
        self._has_retired = self._has_heard_log = False
        self._reserved_under: Charter | None = None
        self._refusal: UnknownFormat | SetupError | None = None

    async def run(self) -> None:
        self._watch_for_stop()
        await require_no_twin(self._access, self._entry, self._run)
        self._server.provide(self._run, run_id_of)
        self._server.provide(home := self._access.home, roster_version, holds_key, directory_level)
        self._server.provide(home, reserve_keys.read_roster, reserve_keys.show_endorsements)
        self._server.provide(self, node_report)
        self._server.provide(self._access, seen_alive)
        self._server.handlers.is_complete = False
        await self._open_ports()
        if not self._access.charter.is_local:
            self._tasks.repeat(self._check_access, FITNESS_INTERVAL_S)
        logger.info("Started as process %d", os.getpid())
        witnessed = self._tasks.spawn(self._witnesses.await_majority(self._log_part.never_seated))
        self._stop.add_done_callback(lambda _: witnessed.cancel())
        await asyncio.wait([witnessed])
        if has_started := not self._stop.done():
            witnessed.result()
            self._start_parts()

        is_gentle = await self._stop and has_started
        logger.info("Draining" if is_gentle else "Stopping")
        has_drained = is_gentle and await self._drain()
        await self._workers.stop(is_gentle=is_gentle, has_drained=has_drained)
        self._tasks.cancel()
        if is_gentle:
            await self._drainer.finish()
        await self._log_part.stop(is_gentle=is_gentle)
        self._server.close()
        if self._files:
            self._files.close()
        await self._access.close()
        if self._refusal:
            raise self._refusal
        if self._has_lost_directory():
            raise SetupError(f"{self._directory.path} was erased while the node was running.")

    def _start_parts(self) -> None:
        """All that reads or changes data, or believes another node."""
        self._server.provide(Board(), add_activity, read_activity)
        if self._entry.is_storage:
            self._files = files = FragmentFiles(
                self._directory.vault, self._log_part.before_erasing
            )
            serve_fragments(self._server, files)
            self._meter.counters = {self._directory.vault.name: files.usage.read}
            self._scrubber = Scrubber(files, self._directory.path / "scrubbed")
            self._tasks.repeat(self._scrubber.scrub, SCRUB_INTERVAL_S)
            self._server.provide(self._links, echo, is_link_slow, compare_reach)
            if self._access.charter.has_etcd:
                self._tasks.repeat(self._links.probe, ROUND_S)
        self._log_part.start(self._server)
        revoker = revocation.Revoker(self._access, self._log_part)
        self._server.provide(revoker, *revocation.OFFERED)
        self._server.provide(self._drainer, drainer.advance_drain, drainer.note_clients_gone)
        self._server.handlers.is_complete = True
        self._tasks.repeat(self._drainer.tend, drainer.TEND_INTERVAL_S)
        self._tasks.repeat(revoker.step, revocation.STEP_INTERVAL_S)
        if self._access.charter.is_standby:
            self._tasks.repeat(InheritedRemovals(self._access).settle, FOLLOW_INTERVAL_S)
        if not self._access.charter.is_local:
            self._tasks.repeat(self._keep_reserve, FOLLOW_INTERVAL_S)
            elector = Elector(self._access, self._directory, self._entry)
            self._tasks.repeat(elector.step, FOLLOW_INTERVAL_S)
        self._tasks.repeat(self._follow_log, FOLLOW_INTERVAL_S)
        if self._loan is None or self._loan.terms.has_workers:
            self._workers.start()
        self._tasks.repeat(self._check_place, FOLLOW_INTERVAL_S)
        self._tasks.repeat(self._check_fitness, FITNESS_INTERVAL_S)
        self._tasks.repeat(
            partial(asyncio.to_thread, self._access.home.mend_charter), FITNESS_INTERVAL_S
        )

    async def _drain(self) -> bool:
        """False if that is left to each worker."""
        if self._access.charter.roster.find(self._entry.name) != self._entry:
            return False
        return await self._drainer.drain_to_stop(self._drain_timeout_s)

    async def report(self) -> NodeReport:
        prefix, workers = f"{self._entry.name}/", self._workers
        return NodeReport(
            pid=os.getpid(),
            run_id=self._run.id,
            directory=str(self._directory.path),
            disk=await self._meter.parts(),
            free_bytes=self._free_bytes(),
            is_voting=self._log_part.is_voting,
            log_state=self._witnesses.state or self._log_part.state,
            shard_workers=[prefix + child.program.name for child in workers.shard_workers],
            fronts=[prefix + child.program.name for child in workers.fronts],
            is_serving=workers.is_serving and not self._stop.done(),
            is_link_slow=self._links.verdict.is_slow,
            voter_count=self._log_part.voter_count,
            scrub_age_ms=self._scrubber.age_ms if self._scrubber else 0,
            set_aside=kept_copies(self._directory),
            drain_state=self._drainer.progress.state,
            is_ledger_down=self._log_part.is_ledger_down,
            release=self._release,
            newest_level=NEWEST_LEVEL,
            disk_failure=self._meter.failure,
        )

    def _free_bytes(self) -> int:
        """The node's directory may be on a disk of its own, or have just been erased."""
        try:
            return shutil.disk_usage(self._directory.path).free
        except OSError:
            return shutil.disk_usage(self._access.home.path).free

    def _other_stores(self) -> dict[str, str]:
        nodes = self._access.charter.roster.storage()
        return {node.name: node.address() for node in nodes if node.name != self._entry.name}

    def _open_lanes(self, http: HttpSettings, fronts: int) -> list[tuple[Role, list[Lane]]]:
        node, plain_host, tls_host = self._entry, http.plain_host, http.tls_host
        if is_loopback(node.host):
            plain_host = tls_host = node.host
        take = open_lanes if len(self._access.charter.roster.nodes) == 1 else reserve_lanes

        def lanes_for(role: Role, plain: int, tls: int) -> tuple[Role, list[Lane]]:
            return role, take((plain_host, plain), (tls_host, tls), len(numbers_with(role, fronts)))

        ports = [lanes_for(Role.WRITES, node.port, node.federation_port)]
        try:
            ports.append(lanes_for(Role.POLLS, *node.poll_ports))
        except SetupError as error:  # They only save work, and 0.7.0 ran without them.
            logger.warning("%s %s", error, _NO_POLL_PORTS)
        return ports

    async def _open_ports(self) -> None:
        access = self._access
        await self._server.listen(access.address_of(self._entry), None)
        address = bind_address(access.charter, self._entry.address())
        try:
            await access.credentials.listen(self._server, address)
        except OSError as error:
            raise SetupError(f"Cannot listen on {address}: {error.strerror}.") from error

    def _watch_for_stop(self) -> None:
        loop = asyncio.get_running_loop()
        loop.add_signal_handler(signal.SIGTERM, self._request_stop, True)
        loop.add_signal_handler(STOP_AT_ONCE, self._request_stop, False)
        if self._loan:
            self._tasks.spawn(self._stop_with_launcher(self._loan))

    async def _stop_with_launcher(self, loan: Loan) -> None:
        loan.line.setblocking(False)
        with contextlib.suppress(OSError):
            await asyncio.get_running_loop().sock_recv(loan.line, 1)
        self._request_stop(False)

    def _request_stop(self, is_gentle: bool) -> None:
        if not self._stop.done():
            self._stop.set_result(is_gentle)

    def _has_lost_directory(self) -> bool:
        return self._directory.run.holder() != os.getpid()

    async def _check_place(self) -> None:
        """Stop, or shed shards, if this node is no longer what it was when it started."""
        entry = self._access.charter.roster.find(self._entry.name)
        own = self._entry.generation, self._entry.host
        if self._has_lost_directory():
            self._request_stop(False)
        elif self._access.charter.roster.find_evicted(self._entry.name):
            self._start_again()
        elif entry is None or (entry.generation, entry.host) != own:
            if not self._stop.done():
                logger.warning("This node has been %s", "replaced" if entry else "removed")
            self._request_stop(True)
        elif entry.is_leaving:
            self._has_retired = True
            await self._workers.retire_shard_workers()
        elif self._has_retired or self._entry.is_leaving:
            self._start_again()

    def _start_again(self) -> None:
        self.must_start_again |= not self._stop.done()
        self._request_stop(False)

    async def _check_fitness(self) -> None:
        """A node that cannot do its work stops, so that the others take it over."""
        try:
            self._log_part.require_own_log()
            await asyncio.to_thread(self._directory.require_usable)
            if self._access.charter.roster.find(self._entry.name) == self._entry:
                is_reached = await require_no_twin(self._access, self._entry, self._run)
                if is_reached or self._log_part.is_voting:
                    await asyncio.to_thread(note_joined, self._directory, self._entry)
        except SetupError as error:
            self._refusal = error
            self._request_stop(False)

    async def _check_access(self) -> None:
        """A machine that is shut out cannot read the roster that says so."""
        has_heard_log, self._has_heard_log = self._has_heard_log, False
        other = chance.choice(self._access.charter.roster.nodes)
        if has_heard_log:
            return
        home, name = self._access.home, self._entry.name
        if not (trust := await other_trust_of(self._access, other)):
            # After many removals, only their endorsements show that they are this cluster's.
            is_estranged = await find_estranged(self._access, [other.name])
            if is_estranged and await reserve_keys.come_back(home, name):
                self._start_again()
            return
        deadline = monotonic_s() + COMING_BACK_S
        while not await reserve_keys.come_back(home, name):
            if has_key(home, trust):
                return
            if monotonic_s() > deadline or not reserve_keys.has_reserve(home, name):
                is_refused = await reserve_keys.is_refused_by(home, name, other)
                if not await other_trust_of(self._access, other):  # It has just gone down.
                    return
                if is_refused:
                    logger.warning(_SHUT_OUT)
                    self._request_stop(False)
                    return
            await asyncio.sleep(FOLLOW_INTERVAL_S)
        self._start_again()

    async def _keep_reserve(self) -> None:
        access, charter, name = self._access, self._access.charter, self._entry.name
        if charter == self._reserved_under or charter.roster.find(name) != self._entry:
            return
        taking_up = partial(reserve_keys.take_up_reserve, access.home, name, charter.roster)
        with contextlib.suppress(OSError):  # The disk is full, or another process is writing.
            if await asyncio.to_thread(taking_up):
                self._start_again()
            elif await asyncio.to_thread(has_joined_here, self._directory, self._entry):
                await reserve_keys.register_reserve(access, self._entry)
                self._reserved_under = charter

    async def _follow_log(self) -> None:
        """Give a new log its roster, budget and level, and keep this machine's copy fresh."""
        access = self._access
        await access.refresh()
        keys = (ROSTER_KEY, BUDGET_KEY, LEVEL_KEY)
        spans, charter = [single(key) for key in keys], access.charter
        own_stamp = encode_level(charter.format)
        known = [encode(charter.roster), b"%d" % charter.budget_bytes, own_stamp]
        found = [value for rows in await access.log.glance(spans) for _, value in rows]
        self._has_heard_log = True
        if found == known:
            if not charter.has_run:
                with contextlib.suppress(BlockingIOError):
                    await asyncio.to_thread(access.home.note_run)
            return
        rosters, budgets, stamps = await access.log.read(spans)
        stamp = stamps[0][1] if stamps else None
        try:
            level = parse_level(stamp)
        except UnknownFormat as error:
            self._refusal = error
            self._request_stop(False)
            return
        if int(stamp or 0) < charter.format:
            await stamp_log(access, stamp, rosters[0][1] if rosters else None)
        if not (rosters and budgets):
            first = {
                ROSTER_KEY: encode(access.charter.roster),
                BUDGET_KEY: b"%d" % access.charter.budget_bytes,
                DIVIDED_KEY: b"1",
            }
            await access.log.commit([Change([(k, None)], [(k, v)]) for k, v in first.items()])
            return
        roster, budget_bytes = decode(rosters[0][1], type=Roster), int(budgets[0][1])
        if (roster, budget_bytes) != (access.charter.roster, access.charter.budget_bytes):
            await access.remember(roster, budget_bytes)
        if level > charter.format:
            with contextlib.suppress(BlockingIOError):
                await asyncio.to_thread(access.home.note_level, level)
