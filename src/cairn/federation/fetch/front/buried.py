"""Asking other servers which of the late events that format 5 hid our checkpoint stands for.

See `rooms.repair.old_verdicts`.
"""

from cairn.cluster.front import Front
from cairn.cluster.tasks.queue import Task
from cairn.cluster.tasks.runner import runs
from cairn.federation.fetch.front.doubts import search
from cairn.federation.fetch.shard.buried import plan_digging, show_buried
from cairn.rooms.repair.old_verdicts import ASK_ABOUT_BURIED
from cairn.runtime.backoff import Backoff
from cairn.runtime.errors import Unavailable

TRIES = 8
"""Then all that nobody has proved covered is shown, as no server may ever answer."""


@runs(ASK_ABOUT_BURIED, is_slow=True, retries=Backoff(2.0, 300.0))
async def ask_about_buried(front: Front, task: Task) -> None:
    call, room_id, cut = front.cluster.call, task.subject, int.from_bytes(task.details)
    if inquiry := await call(plan_digging, room_id, cut):
        covered, new = await search(front, room_id, inquiry)
        if len(covered) + len(new) < len(inquiry.questions) and task.failures + 1 < TRIES:
            raise Unavailable("No server has given the history that the checkpoint stands for")
        await call(show_buried, room_id, cut, covered)
