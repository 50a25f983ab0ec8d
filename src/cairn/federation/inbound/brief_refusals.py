"""Refusing a transaction for the sake of one item that would be lost just now, but not for long.

What the item lacks may come in seconds, or never, and a refusal stops all that the server sends.
So a server is refused for a short while, and seldom.
"""

from dataclasses import dataclass

from cairn.cluster.shard.shard import Shard
from cairn.protocol.errors import retry_later
from cairn.runtime import clock

PATIENCE_S = 60.0
REST_S = 3600.0
"""From a server's first refusal until it can be refused anew for that reason."""
REST_PER_DELAY = 4
"""A server that was slow to retry rests longer, as another shard may yet refuse that retry."""
RETRY_MS = 5000


@dataclass(slots=True)
class _Spell:
    since_s: float
    ends_s: float | None = None
    """None until the server is let through, however late it retries."""


class BriefRefusals:
    def __init__(self, shard: Shard) -> None:
        self._spells: dict[str, dict[str, _Spell]] = {}
        """By reason and server. Each server is in one of the shard's rooms."""

    def refuse(self, origin: str, reason: str) -> None:
        """Raises a 429, unless that has gone on for long enough."""
        now_s, known = clock.monotonic_s(), self._spells.get(reason, {})
        spells = {name: s for name, s in known.items() if s.ends_s is None or now_s < s.ends_s}
        self._spells[reason] = spells
        spell = spells.setdefault(origin, _Spell(now_s))
        if (delay_s := now_s - spell.since_s) < PATIENCE_S:
            raise retry_later(reason, RETRY_MS)
        if spell.ends_s is None:
            spell.ends_s = spell.since_s + max(REST_S, REST_PER_DELAY * delay_s)

    def note_taken(self, origin: str) -> None:
        """The shard has taken a transaction of that server's, so no retry is awaited."""
        for spells in self._spells.values():
            if (spell := spells.get(origin)) and spell.ends_s is None:
                spell.ends_s = spell.since_s + REST_S
