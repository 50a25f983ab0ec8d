"""Finding a file or a thumbnail, fetching or making it if need be."""

import asyncio
from functools import partial
from weakref import WeakValueDictionary

from cairn.accounts.media.files import ORIGINAL, Absent, File, find_file
from cairn.accounts.media.moderation import hides_content, note_digest
from cairn.cluster.front import Front
from cairn.federation.client import REQUESTS_AT_ONCE
from cairn.net.http.request import PATIENCE_S
from cairn.protocol.errors import MatrixError, not_found
from cairn.runtime.clock import monotonic_s
from cairn.runtime.places import Places
from cairn.runtime.shared_work import SharedWork
from cairn.services.accounts.limits import Rate, limit_rate
from cairn.services.media.names import Medium
from cairn.services.media.quarantine import digest_of
from cairn.services.media.remote import fetch
from cairn.services.media.thumbnailer import Thumbnailer
from cairn.services.media.thumbnails import Shape, no_thumbnail
from cairn.services.media.transfer import Finder, once, read, store

DEFAULT_WAIT_MS, MAX_WAIT_MS = 20_000, 50_000
POLL_S = 0.25
SHARED_WAIT_MS = 1000
"""The longest that one request asks another server to wait for an upload. Callers share the
request, so this is the most by which one of them can overrun its own timeout."""
MAX_FETCHES = 256
FETCH = Rate(10, 500)


class Library:
    def __init__(self, front: Front) -> None:
        self._front = front
        self._shared: SharedWork[File] = SharedWork(is_dispensable=True)
        self._digests: SharedWork[None] = SharedWork(is_dispensable=True)
        self._fetches = Places(MAX_FETCHES, share=MAX_FETCHES // 2, spare=MAX_FETCHES)
        self._turns: WeakValueDictionary[str, Places] = WeakValueDictionary()

    async def original(self, medium: Medium, wait_ms: int, caller: str | None) -> File:
        """A fetch from another server counts against `caller`'s rate. With none there is none."""
        wait_ms = min(wait_ms, MAX_WAIT_MS)
        file = await self._stored(medium, ORIGINAL, wait_ms)
        if file and await self._may_be_hidden(medium, file):
            await self._digests.run(medium, partial(self._learn_digest, medium, file))
            file = await self._stored(medium, ORIGINAL, 0)
        if file:
            return file
        if medium.server == self._front.server_name or caller is None:
            raise not_found("There is no such media")
        limit_rate(self._front, FETCH, caller)
        deadline = monotonic_s() + wait_ms / 1000
        while True:
            try:
                return await self._shared.run(medium, lambda: self._fetch(medium, deadline))
            except MatrixError as error:
                if error.errcode != "M_NOT_YET_UPLOADED" or monotonic_s() >= deadline:
                    raise
            await asyncio.sleep(POLL_S)
            if file := await self._stored(medium, ORIGINAL, 0):
                return file

    async def thumbnail(
        self, medium: Medium, shape: Shape, wait_ms: int, caller: str | None
    ) -> File:
        if file := await self._stored(medium, shape.variant, min(wait_ms, MAX_WAIT_MS)):
            if await self._may_be_hidden(medium, file):
                await self.original(medium, 0, caller)
            return file
        original = await self.original(medium, wait_ms, caller)
        if not original.content_type.lower().startswith("image/"):
            raise no_thumbnail(f"it was uploaded as {original.content_type}, and not as an image")
        again = partial(self.original, medium, 0, caller)
        make = partial(self._make, medium, shape, original, again)
        return await self._shared.run((medium, shape), make)

    async def _stored(self, medium: Medium, variant: str, wait_ms: int) -> File | None:
        deadline = monotonic_s() + wait_ms / 1000
        while True:
            file, why = await self._front.cluster.call(find_file, medium.shard, medium.key, variant)
            if why is Absent.QUARANTINED:
                raise not_found("There is no such media")
            if why is not Absent.AWAITED:
                return file
            if monotonic_s() >= deadline:
                raise MatrixError(504, "M_NOT_YET_UPLOADED", "The file has not been uploaded yet")
            await asyncio.sleep(POLL_S)

    async def _may_be_hidden(self, medium: Medium, file: File) -> bool:
        """Whether it is too old to have a digest, while some bytes are in quarantine."""
        cluster = self._front.cluster
        if file.digest or not file.size:
            return False
        return await cluster.call(hides_content, medium.shard)

    async def _learn_digest(self, medium: Medium, file: File) -> None:
        if digest := await digest_of(self._front, file):
            call = self._front.cluster.call
            await call(note_digest, medium.shard, medium.key, file.chunks, digest)

    async def _fetch(self, medium: Medium, deadline: float) -> File:
        # Its server's turn comes first, so that a silent one holds few of the common places.
        turns = self._turns.setdefault(
            medium.server, Places(REQUESTS_AT_ONCE, spare=REQUESTS_AT_ONCE)
        )
        async with turns.take(PATIENCE_S), self._fetches.take(PATIENCE_S):
            wait_ms = max(0, min(int((deadline - monotonic_s()) * 1000), SHARED_WAIT_MS))
            file = await fetch(self._front, medium, wait_ms)
        await self._stored(medium, ORIGINAL, 0)  # Its bytes may be in quarantine.
        return file

    async def _make(self, medium: Medium, shape: Shape, original: File, again: Finder) -> File:
        opener = partial(read, self._front, original, again=again)
        data, content_type = await self._front.service(Thumbnailer).make(original, opener, shape)
        file = File(
            content_type, f"thumbnail.{content_type.partition('/')[2]}", digest=original.digest
        )
        return await store(self._front, medium, shape.variant, file, once(data), len(data))
