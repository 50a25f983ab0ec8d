from asyncio import AbstractEventLoop
from collections.abc import Callable, Coroutine, Sequence
from typing import Any, Protocol, final

class _Meter(Protocol):
    used_s: float

@final
class EagerTask:
    """A task that starts at once, and whose time is measured.

    An `asyncio.Task` first runs on the loop's next pass, and nobody learns what its steps cost.
    This runs the first step in the callback that made it, and charges every step to its meters.
    Inside it `asyncio.current_task()`, `asyncio.timeout` and context variables work as usual. It
    has no result and cannot be awaited, so the coroutine must handle its own errors.
    """

    def __init__(
        self,
        loop: AbstractEventLoop,
        work: Coroutine[Any, Any, None],
        clock: Callable[[], float],
        meters: Sequence[_Meter],
        /,
    ) -> None: ...
    def start(self) -> None:
        """From a callback of the loop, and not from another task."""
    def cancel(self, msg: object = None) -> bool: ...
    def cancelling(self) -> int: ...
    def uncancel(self) -> int: ...
    def done(self) -> bool: ...
    def get_loop(self) -> AbstractEventLoop: ...
    def get_name(self) -> str: ...
