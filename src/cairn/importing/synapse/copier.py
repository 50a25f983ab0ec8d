"""What the parts of a copy share."""

from collections import defaultdict
from collections.abc import Awaitable, Callable, Iterable
from dataclasses import dataclass, field

from cairn.cluster.deployment.home import SetupError
from cairn.importing.gauge import Gauge
from cairn.importing.shard.phase import begin_import
from cairn.importing.synapse.config import SynapseConfig
from cairn.importing.synapse.database import Database
from cairn.importing.synapse.rosters import Rosters
from cairn.importing.writer import Writer, several_at_once
from cairn.protocol.errors import MatrixError

_ODD_DATA = MatrixError, ValueError, TypeError, LookupError, AttributeError, RecursionError


@dataclass(slots=True)
class Copier:
    config: SynapseConfig
    database: Database
    writer: Writer
    changed: defaultdict[str, set[str]] = field(default_factory=lambda: defaultdict(set))
    """By part of `following`: the subjects whose changes were copied, and not yet compared."""
    followed: int = 0
    """How many queued changes this run has copied."""
    gauge: Gauge = field(default_factory=Gauge)
    rosters: Rosters = field(init=False)
    _passed: int | None = None

    def __post_init__(self) -> None:
        self.rosters = Rosters(self.database)

    async def open_shards(self) -> None:
        """To this run, and to no earlier one.

        A sync token of Synapse's counts its to-device position as one in the account's shard. So
        shards move past that counter, or a token from before a change would hide it.
        """
        last = await self.database.value("SELECT last_value FROM device_inbox_sequence")
        if last != self._passed:
            await self.writer.cluster.call_all(begin_import, self.writer.run, last)
            self._passed = last

    async def copy_each(
        self, subjects: Iterable[str], copy: Callable[["Copier", str], Awaitable[None]]
    ) -> None:
        """A failure names its subject."""

        async def copy_one(subject: str) -> None:
            try:
                await copy(self, subject)
            except _ODD_DATA as error:
                reason = error.message if isinstance(error, MatrixError) else repr(error)
                raise SetupError(f"{subject} could not be copied: {reason}") from error

        await several_at_once(subjects, copy_one)


@dataclass(frozen=True, slots=True)
class CopyPart:
    """One kind of subject, such as accounts. Copying a subject again is harmless."""

    name: str
    subjects: str
    """A query for their keys, as one column of text."""
    copy: Callable[[Copier, str], Awaitable[None]]
