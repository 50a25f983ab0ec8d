"""The order of a cutover from Synapse, with no I/O of its own.

The cluster gets the key only after the decision, and the decision ends Synapse's writes. So the two
servers never both sign. `tests/importing/test_cutover_search.py` runs these functions through every
interleaving of crashes, lost connections, aborts and Synapse's writes.
"""

from typing import Protocol


class Steps(Protocol):
    async def is_decided(self) -> bool:
        """Waits for the end of any fence."""

    async def catch_up(self) -> None:
        """Copy changes until few are left."""

    async def hold_writes(self) -> None:
        """Have fronts hold the writes that cannot be repeated, and wait for those under way."""

    async def release_writes(self) -> None: ...

    async def put_up_fence(self) -> None: ...

    async def copy_last_changes(self) -> None: ...

    async def decide(self) -> None:
        """It has no effect unless the fence has stood since it was put up."""

    async def lift_fence(self) -> None: ...

    async def end_import(self) -> None: ...

    async def install_key(self) -> None: ...


async def cut_over(steps: Steps, is_rehearsal: bool) -> bool:
    """Whether the cluster now serves."""
    try:
        if not await steps.is_decided():
            await steps.catch_up()
            await steps.hold_writes()
            await steps.catch_up()
            await steps.put_up_fence()
            await steps.copy_last_changes()
            await (steps.lift_fence() if is_rehearsal else steps.decide())
    except Exception:
        await steps.lift_fence()
        await settle(steps)
        raise
    return await settle(steps)


async def settle(steps: Steps) -> bool:
    """Finish a cutover that was decided, or else undo what is left of it. True if it was."""
    if not await steps.is_decided():
        await steps.release_writes()
        return False
    await steps.end_import()
    await steps.install_key()
    return True
