"""How long a move would take. Reading is timed on Synapse's own database, and the other costs
are those of `tests/importing/benchmark.py` and journal/catching-up-in-steps.md."""

from msgspec import Struct

from cairn.importing.synapse.history import count_readers
from cairn.importing.synapse.sizes import Fit, SourceSize

EVENT_S = 400e-6
"""In shard workers, standbys included. Compacting it again costs as much."""
STATE_GROUP_ROW_S, STATE_ENTRY_S, ROOM_S = 5e-6, 15e-6, 0.005
ACCOUNT_S, KEY_S, COMPARED_KEY_S = 0.017, 42e-6, 12e-6
FILE_S, FILE_BYTES_PER_S = 0.005, 50_000_000
FOLLOWING = 2
"""An event that comes during the copy brings receipts and other changes, and so costs more."""
RECENT_DAYS = 7
DAY_S = 86_400


class Forecast(Struct):
    """In hours."""

    accounts: float = 0.0
    events: float = 0.0
    uploads: float = 0.0
    comparing: float = 0.0
    """Each later `start` or `cutover` takes this long again, while Synapse serves."""
    catching_up: float | None = 0.0
    """None if Synapse gains events faster than they would be copied."""

    def total(self) -> float:
        return self.accounts + self.events + self.uploads + self.comparing + (self.catching_up or 0)


def forecast(size: SourceSize, fit: Fit, nodes: int, is_running: bool) -> Forecast:
    """It takes each storage node to have a core for its shard worker."""
    # A room has one owner, which also has its part of the other rooms.
    storing_s = EVENT_S * (
        size.busiest_room_events + (size.events - size.busiest_room_events) / nodes
    )
    if fit.days is not None:
        storing_s *= 2 - fit.messages / max(1, size.events)
    reading_s = size.reading_s + STATE_GROUP_ROW_S * size.state_group_rows
    events_s = max(storing_s, reading_s / count_readers(size.events, nodes))
    present_s = STATE_ENTRY_S * size.current_state_rows + ROOM_S * size.rooms
    ahead = Forecast(
        accounts=(ACCOUNT_S * size.accounts + KEY_S * size.backed_up_keys) / 3600,
        events=(events_s + present_s) / 3600,
        uploads=(FILE_S * size.files + size.file_bytes / FILE_BYTES_PER_S) / 3600,
        comparing=(present_s + COMPARED_KEY_S * size.backed_up_keys) / 3600,
    )
    if is_running and size.events:
        newest = max(size.events_by_day)
        recent = sum(n for day, n in size.events_by_day.items() if day >= newest - RECENT_DAYS)
        load = FOLLOWING * events_s / size.events * recent / (RECENT_DAYS * DAY_S)
        ahead.catching_up = ahead.total() * load / (1 - load) if load < 1 else None
    return ahead
