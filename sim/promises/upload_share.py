"""Uploads, which the server may refuse for good only once they have filled their share."""

from collections.abc import Callable

from sim.promises.doors import ADMIN_API
from sim.promises.record import now
from sim.promises.world import Member, World

FULL = 0.9
"""Of the share. Shards borrow it in pieces, and keep some that they do not use."""
_LEAST_FILE_BYTES = 4096
_LOOK_SECONDS = 10.0


class UploadShare:
    def __init__(self, world: World, token: Callable[[], str]) -> None:
        self._world = world
        self._token = token
        self._offered_bytes = 0
        """The most that the server can hold of ours: a lost attempt may be stored as well."""
        self._is_full = False
        self._looked_at = 0.0

    async def upload(self, who: Member, data: bytes) -> str | None:
        """The file's URI, unless the share is full."""
        size = max(len(data), _LEAST_FILE_BYTES)
        self._offered_bytes += size
        answer = await self._world.ask(
            who,
            "POST",
            "/_matrix/media/v3/upload",
            data,
            allowed=(200, 429),
            is_refusal_final=self._has_filled,
        )
        self._offered_bytes += size * answer.lost_attempts
        if answer.status == 200:
            return str(answer.json["content_uri"])
        self._offered_bytes -= size
        return None

    async def _has_filled(self) -> bool:
        """The judge holds the server's figure against what was offered."""
        if now() > self._looked_at + _LOOK_SECONDS:
            self._looked_at = now()
            doors, path = self._world.doors, f"{ADMIN_API}/budget"
            urls = doors.urls
            report = await doors.client(self._token(), "GET", path, allowed=(200, 401))
            if report.status == 401:
                # Only around a move may the token be that of the other cluster.
                if doors.urls is urls and not doors.lead_to_two_clusters:
                    self._world.note("wrong", request=f"GET {path}", status=401, body="")
                self._is_full = False
                return False
            share = report.json["classes"]["uploads"]
            capacity = share["capacity_bytes"]
            self._is_full = share["held_bytes"] >= FULL * capacity
            if self._is_full:
                self._world.note("uploads_full", capacity=capacity, offered=self._offered_bytes)
        return self._is_full
