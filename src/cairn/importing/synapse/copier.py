"""What the parts of a copy share."""

from collections.abc import Awaitable, Callable
from dataclasses import dataclass

from cairn.importing.synapse.config import SynapseConfig
from cairn.importing.synapse.database import Database
from cairn.importing.writer import Writer


@dataclass(frozen=True, slots=True)
class Copier:
    config: SynapseConfig
    database: Database
    writer: Writer


@dataclass(frozen=True, slots=True)
class CopyPart:
    """One kind of subject, such as accounts. Copying a subject again is harmless."""

    name: str
    subjects: str
    """A query for their keys, as one column of text."""
    copy: Callable[[Copier, str], Awaitable[None]]
