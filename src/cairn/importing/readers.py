"""Sharing the copy of history among processes, as one reads fewer events than a cluster stores.

Each reader takes some of the rooms. None gets far ahead, so the governor still compacts the oldest.
"""

import asyncio
import os
import pickle
import sys
from collections.abc import AsyncGenerator, AsyncIterator, Callable
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from subprocess import PIPE

import msgspec
import uvloop

from cairn.cluster.deployment.access import Access
from cairn.cluster.deployment.home import Home, SetupError
from cairn.importing.synapse.catching_up import follow_share
from cairn.importing.synapse.config import SynapseConfig
from cairn.importing.synapse.copier import Copier
from cairn.importing.synapse.database import connect_database
from cairn.importing.synapse.history import (
    ALL_ROOMS,
    HistoryCopy,
    HistoryPlan,
    Share,
    count_readers,
)
from cairn.importing.writer import Writer
from cairn.protocol.errors import MatrixError
from cairn.runtime.errors import Unavailable

WINDOWS_AHEAD = 3

_decode_report = msgspec.json.Decoder(tuple[int, int] | str).decode


_Work = Callable[[Copier, Share], AsyncIterator[tuple[int, int]]]


@dataclass(frozen=True, slots=True)
class _Job:
    directory: Path
    config: SynapseConfig
    database_url: str | None
    bytes_per_s: float
    run: int
    work: _Work


def copy_history(
    copier: Copier, plan: HistoryPlan, after: int, events: int
) -> AsyncGenerator[tuple[int, int], None]:
    """Yields each position up to which all is copied, and how many events that added."""
    return _share_out(copier, partial(_copy_share, plan, after), events)


def follow_history(copier: Copier, last: int, events: int) -> AsyncGenerator[tuple[int, int], None]:
    """Like `copy_history`, for the queued positions up to `last`."""
    return _share_out(copier, partial(follow_share, last), events)


def _copy_share(
    plan: HistoryPlan, after: int, copier: Copier, share: Share
) -> AsyncIterator[tuple[int, int]]:
    return HistoryCopy(copier, plan, share).run(after)


async def _share_out(
    copier: Copier, work: _Work, events: int
) -> AsyncGenerator[tuple[int, int], None]:
    writer, readers = copier.writer, list[asyncio.subprocess.Process]()
    if (count := count_readers(events, len(writer.access.charter.roster.storage()))) == 1:
        async for done in work(copier, ALL_ROOMS):
            yield done
        return
    source = copier.config, copier.database.url
    job = _Job(writer.access.home.path, *source, writer.bytes_per_s, writer.run, work)
    try:
        for index in range(count):
            command = sys.executable, "-P", "-c", f"from {__name__} import main; main()"
            readers.append(
                await asyncio.create_subprocess_exec(
                    *command, stdin=PIPE, stdout=PIPE, start_new_session=True
                )
            )
            order = pickle.dumps((job, Share(index, count)))
            _tell(readers[-1], len(order).to_bytes(8) + order + bytes(WINDOWS_AHEAD))
        while reports := [report for each in readers if (report := await _next_report(each))]:
            yield min(stream for stream, _ in reports), sum(added for _, added in reports)
    finally:
        for each in readers:
            with suppress(ProcessLookupError):
                each.kill()
            await each.wait()


def _tell(reader: asyncio.subprocess.Process, data: bytes) -> None:
    if reader.stdin and not reader.stdin.is_closing():
        reader.stdin.write(data)


async def _next_report(reader: asyncio.subprocess.Process) -> tuple[int, int] | None:
    """None once the reader has copied its whole share."""
    if not (line := reader.stdout and await reader.stdout.readline()):
        if code := await reader.wait():
            raise SetupError(f"A reader ended with status {code}. Run this command again.")
        return None
    report: tuple[int, int] | str = _decode_report(line)
    if isinstance(report, str):
        raise SetupError(report)
    _tell(reader, b"\0")
    return report


def main() -> None:
    """Its input is the job, and then a byte for each window that it may copy."""
    try:
        uvloop.run(_obey())
    except (SetupError, MatrixError, Unavailable) as error:
        _report(str(error))
        raise SystemExit(1) from None


async def _obey() -> None:
    orders, windows = asyncio.StreamReader(), asyncio.Semaphore(0)
    protocol = asyncio.StreamReaderProtocol(orders)
    await asyncio.get_running_loop().connect_read_pipe(lambda: protocol, sys.stdin)
    job, share = pickle.loads(await orders.readexactly(int.from_bytes(await orders.readexactly(8))))

    async def listen() -> None:
        while await orders.read(1):
            windows.release()
        os._exit(1)  # The command has died.

    listening = asyncio.create_task(listen())
    await _work_on(job, share, windows)
    listening.cancel()


async def _work_on(job: _Job, share: Share, windows: asyncio.Semaphore) -> None:
    access = Access(Home.around(job.directory))
    try:
        async with (
            connect_database(job.config, job.database_url) as database,
            database.dropped_if_silent(),
            Writer(access, job.bytes_per_s, job.run, share.of) as writer,
        ):
            async for done in job.work(Copier(job.config, database, writer), share):
                _report(done)
                await windows.acquire()
    finally:
        await access.close()


def _report(report: tuple[int, int] | str) -> None:
    os.write(sys.stdout.fileno(), msgspec.json.encode(report) + b"\n")
