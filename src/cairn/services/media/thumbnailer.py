"""Turns for making thumbnails, in child processes whose time is limited.

Nothing tells in advance what a picture costs. So each gets a short try, and those that need longer
share one place, while the other goes on with short tries.
"""

from collections.abc import AsyncIterator, Awaitable, Callable
from functools import partial

from cairn.accounts.media.files import File
from cairn.accounts.media.settings import MediaSettings
from cairn.cluster.front import Front
from cairn.net.http.request import PATIENCE_S
from cairn.runtime.cache import Cache
from cairn.runtime.child_pool import ChildPool, OutOfTime
from cairn.runtime.memory import MIB, MemoryClass
from cairn.runtime.places import Places
from cairn.services.media.thumbnails import Shape, make_thumbnail, no_thumbnail

THUMBNAILERS = 2
SHORT_TRY_S, LEAST_LONG_TRY_S = 1.0, 20.0
"""Of a processor's time, so a busy machine refuses no more pictures than an idle one."""
LEAST_PIXELS_PER_S = 1_600_000
SLOW = MemoryClass("slow pictures", MIB)

_CHILDREN = ChildPool("thumbnailer", THUMBNAILERS)

Opener = Callable[[], Awaitable[AsyncIterator[bytes]]]


class Thumbnailer:
    def __init__(self, front: Front) -> None:
        self._front = front
        self._tries, self._long_tries = Places(THUMBNAILERS), Places(1)
        self._too_little_s: Cache[object, float] = Cache(SLOW)

    async def make(self, file: File, open_file: Opener, shape: Shape) -> tuple[bytes, str]:
        """The thumbnail and its content type."""
        max_pixels = self._front.settings.of(MediaSettings).max_pixels
        picture = file.digest or tuple(file.chunks)

        async def attempt(limit_s: float) -> tuple[bytes, str] | None:
            # Taken before the read, so that only the pictures being worked on are in memory.
            async with self._tries.take(PATIENCE_S):
                if limit_s > self._too_little_s.get(picture, 0):
                    data = b"".join([chunk async for chunk in await open_file()])
                    try:
                        work = partial(make_thumbnail, data, shape, max_pixels)
                        return await _CHILDREN.run(work, limit_s)
                    except OutOfTime:
                        self._too_little_s[picture] = limit_s
                return None

        long_try_s = max(LEAST_LONG_TRY_S, max_pixels / LEAST_PIXELS_PER_S)
        made = await attempt(SHORT_TRY_S)
        if made is None and long_try_s > self._too_little_s.get(picture, 0):
            async with self._long_tries.take(PATIENCE_S):
                made = await attempt(long_try_s)
        if made is None:
            raise no_thumbnail("it takes too long to decode")
        return made
