"""A task that starts at once, and whose time is measured.

An `asyncio.Task` first runs on the loop's next pass, and nobody learns what its steps cost. This
runs the first step in the callback that made it, and charges every step to its meters. Inside it
`asyncio.current_task()`, `asyncio.timeout` and context variables work as usual. It has no result
and cannot be awaited, so the coroutine must handle its own errors.
"""

import asyncio
import contextvars
from asyncio.tasks import _enter_task, _leave_task
from collections.abc import Coroutine
from typing import Any

from cairn.runtime.clock import monotonic_s


class Meter:
    def __init__(self) -> None:
        self.used_s = 0.0


class EagerTask:
    __slots__ = (
        "__weakref__",
        "_awaited",
        "_cancellations",
        "_context",
        "_loop",
        "_meters",
        "_must_cancel",
        "_work",
    )

    def __init__(
        self, loop: asyncio.AbstractEventLoop, work: Coroutine[Any, Any, None], *meters: Meter
    ) -> None:
        self._loop = loop
        self._work: Coroutine[Any, Any, None] | None = work
        self._meters = meters
        self._context = contextvars.Context()
        self._awaited: asyncio.Future[Any] | None = None
        self._must_cancel = False
        self._cancellations = 0

    def start(self) -> None:
        """From a callback of the loop, and not from another task."""
        self._context.run(self._step)

    def cancel(self, msg: object = None) -> bool:
        if self._work is None:
            return False
        self._cancellations += 1
        if self._awaited is None or not self._awaited.cancel(msg):
            self._must_cancel = True
        return True

    def cancelling(self) -> int:
        return self._cancellations

    def uncancel(self) -> int:
        self._cancellations = max(0, self._cancellations - 1)
        self._must_cancel &= self._cancellations > 0
        return self._cancellations

    def done(self) -> bool:
        return self._work is None

    def get_loop(self) -> asyncio.AbstractEventLoop:
        return self._loop

    def get_name(self) -> str:
        return "eager"

    def _step(self, _: object = None) -> None:
        """The future that was awaited gives the coroutine its result or its error by itself."""
        work: Any = self._work
        task: Any = self
        self._awaited, loop, began = None, self._loop, monotonic_s()
        _enter_task(loop, task)
        try:
            if self._must_cancel:
                self._must_cancel = False
                awaited = work.throw(asyncio.CancelledError())
            else:
                awaited = work.send(None)
        except BaseException as ending:
            self._work = None
            if not isinstance(ending, (StopIteration, asyncio.CancelledError)):
                raise
        else:
            if awaited is None:  # `asyncio.sleep(0)`
                loop.call_soon(self._step, context=self._context)
                return
            awaited._asyncio_future_blocking = False
            awaited.add_done_callback(self._step, context=self._context)
            self._awaited = awaited
            if self._must_cancel and awaited.cancel():
                self._must_cancel = False
        finally:
            _leave_task(loop, task)
            took_s = monotonic_s() - began
            for meter in self._meters:
                meter.used_s += took_s
