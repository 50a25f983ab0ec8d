"""What a load process saw during one stage, in a form that adds up over processes and machines."""

import enum
import math
from collections.abc import Iterable
from typing import TypeVar

import msgspec

_BUCKETS_PER_E_FOLD = 100
_FINEST_SECONDS = 1e-4
_EXAMPLES_PER_KIND = 3
_HISTOGRAMS = (
    "client_reply",
    "transaction_reply",
    "sync",
    "remote",
    "gap_fill",
    "catch_up",
    "lateness",
)
_Key = TypeVar("_Key")
P99_LIMITS_SECONDS = {"reply": 0.25, "sync": 1.0, "remote": 3.0}


class Histogram(msgspec.Struct):
    """Durations in buckets 1% wide. Quantiles round up."""

    buckets: dict[int, int] = {}

    def record(self, seconds: float) -> None:
        bucket = int(math.log1p(max(0.0, seconds) / _FINEST_SECONDS) * _BUCKETS_PER_E_FOLD)
        self.buckets[bucket] = self.buckets.get(bucket, 0) + 1

    def add(self, other: "Histogram") -> None:
        _add_counts(self.buckets, other.buckets)

    def count(self) -> int:
        return sum(self.buckets.values())

    def quantile(self, fraction: float) -> float:
        """In seconds; zero if nothing was recorded."""
        remaining = math.ceil(fraction * self.count())
        for bucket in sorted(self.buckets):
            remaining -= self.buckets[bucket]
            if remaining <= 0:
                return math.expm1((bucket + 1) / _BUCKETS_PER_E_FOLD) * _FINEST_SECONDS
        return 0.0


class Incidents(msgspec.Struct):
    """Counts by kind, with the first few of each spelt out."""

    counts: dict[str, int] = {}
    examples: dict[str, list[str]] = {}

    def record(self, kind: str, detail: str, count: int = 1) -> None:
        self.counts[kind] = self.counts.get(kind, 0) + count
        self._illustrate(kind, [detail[:500]])

    def add(self, other: "Incidents") -> None:
        _add_counts(self.counts, other.counts)
        for kind, details in other.examples.items():
            self._illustrate(kind, details)

    def _illustrate(self, kind: str, details: list[str]) -> None:
        self.examples[kind] = (self.examples.get(kind, []) + details)[:_EXAMPLES_PER_KIND]


class Fate(enum.IntEnum):
    UNCONFIRMED = 0
    """Sent without a success reply: it may turn up or not."""
    REMOTE = 1
    LOCAL = 2


class Issued(msgspec.Struct):
    """The events sent into one room, and who must get them."""

    fates: bytes
    """A `Fate` for each event, by number."""
    digest: int
    members: list[int]
    servers: list[int]


class View(msgspec.Struct):
    """Parties that got exactly the same events of one room."""

    seen: bytes
    """1 or 0 for each event, by number."""
    digest: int
    parties: list[int]


class PushesDue(msgspec.Struct):
    """What the pushers of one room's members may be told, and must be. Events are fingerprints."""

    users: list[str]
    events: list[int] | None
    """None while some are unconfirmed."""
    newest: tuple[int, str] | None
    """The last message in the room's timeline, and its sender."""


class Rush(msgspec.Struct):
    """Every device reconnects, `at` seconds into the stage."""

    at: float = math.inf
    devices: int = 0
    resumed: Histogram = msgspec.field(default_factory=Histogram)
    first_sync: Histogram = msgspec.field(default_factory=Histogram)
    replies: dict[str, dict[int, Histogram]] = {}
    """By kind, and by the second after `at` in which the event was due."""

    def served(self) -> int:
        return self.resumed.count() + self.first_sync.count()

    def note_reply(self, kind: str, due: float, seconds: float) -> None:
        if due >= self.at:
            self._replies_in(kind, int(due - self.at)).record(seconds)

    def replies_within(self, kind: str, seconds: float) -> Histogram:
        total = Histogram()
        for second, replies in self.replies.get(kind, {}).items():
            if second <= seconds:
                total.add(replies)
        return total

    def add(self, other: "Rush") -> None:
        self.at = min(self.at, other.at)
        self.devices += other.devices
        self.resumed.add(other.resumed)
        self.first_sync.add(other.first_sync)
        for kind, by_second in other.replies.items():
            for second, replies in by_second.items():
                self._replies_in(kind, second).add(replies)

    def _replies_in(self, kind: str, second: int) -> Histogram:
        return self.replies.setdefault(kind, {}).setdefault(second, Histogram())


class Tally(msgspec.Struct):
    client_reply: Histogram = msgspec.field(default_factory=Histogram)
    transaction_reply: Histogram = msgspec.field(default_factory=Histogram)
    sync: Histogram = msgspec.field(default_factory=Histogram)
    remote: Histogram = msgspec.field(default_factory=Histogram)
    gap_fill: Histogram = msgspec.field(default_factory=Histogram)
    """From a limited sync's reply until all its gaps are filled."""
    catch_up: Histogram = msgspec.field(default_factory=Histogram)
    """From a straggler's return until each event that reached it late."""
    lateness: Histogram = msgspec.field(default_factory=Histogram)
    sync_lag_by_minute: dict[int, float] = {}
    """The longest, in seconds."""
    late: dict[str, dict[int, int]] = {}
    """For each limit, how many were over it, by the second in which their event was due."""
    longest_reply_by_second: dict[int, float] = {}
    """Of those that were late, by the second in which their event was due."""
    counts: dict[str, int] = {}
    wrong: Incidents = msgspec.field(default_factory=Incidents)
    """Answers that no load or fault excuses."""
    trouble: Incidents = msgspec.field(default_factory=Incidents)
    """Requests that failed or were retried."""
    issued: dict[str, Issued] = {}
    member_views: dict[str, list[View]] = {}
    server_views: dict[str, list[View]] = {}
    pushes_due: dict[str, PushesDue] = {}
    pushed: dict[str, dict[str, list[int]]] = {}
    """Fingerprints, by room and user."""
    rush: Rush = msgspec.field(default_factory=Rush)
    last_read_seconds: float = 0.0
    generator_cpu_seconds: list[float] = []

    def count(self, name: str, amount: int = 1) -> None:
        self.counts[name] = self.counts.get(name, 0) + amount

    def time(self, histogram: Histogram, limit: str, due: float, elapsed: float) -> float:
        histogram.record(lag := elapsed - due)
        if lag > P99_LIMITS_SECONDS[limit]:
            _add_counts(self.late.setdefault(limit, {}), {int(due): 1})
            if limit == "reply":
                _keep_longest(self.longest_reply_by_second, {int(due): lag})
        return lag

    def note_sync_lag(self, minute: int, seconds: float) -> None:
        self.sync_lag_by_minute[minute] = max(seconds, self.sync_lag_by_minute.get(minute, 0.0))

    def add(self, other: "Tally") -> None:
        for name in _HISTOGRAMS:
            getattr(self, name).add(getattr(other, name))
        for minute, seconds in other.sync_lag_by_minute.items():
            self.note_sync_lag(minute, seconds)
        for limit, seconds_late in other.late.items():
            _add_counts(self.late.setdefault(limit, {}), seconds_late)
        _keep_longest(self.longest_reply_by_second, other.longest_reply_by_second)
        self.wrong.add(other.wrong)
        self.trouble.add(other.trouble)
        _add_counts(self.counts, other.counts)
        self.issued |= other.issued
        self.pushes_due |= other.pushes_due
        for room_id, by_user in other.pushed.items():
            for user, events in by_user.items():
                self.pushed.setdefault(room_id, {}).setdefault(user, []).extend(events)
        self.rush.add(other.rush)
        for room_id, views in other.member_views.items():
            self.member_views.setdefault(room_id, []).extend(views)
        for room_id, views in other.server_views.items():
            self.server_views.setdefault(room_id, []).extend(views)
        self.last_read_seconds = max(self.last_read_seconds, other.last_read_seconds)
        self.generator_cpu_seconds += other.generator_cpu_seconds


def combine(tallies: Iterable[Tally]) -> Tally:
    total = Tally()
    for tally in tallies:
        total.add(tally)
    return total


def _add_counts(total: dict[_Key, int], more: dict[_Key, int]) -> None:
    for key, count in more.items():
        total[key] = total.get(key, 0) + count


def _keep_longest(longest: dict[int, float], more: dict[int, float]) -> None:
    for key, seconds in more.items():
        longest[key] = max(seconds, longest.get(key, 0.0))
