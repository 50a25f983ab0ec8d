"""Telling a member that messages for one of their devices were dropped for space."""

from cairn.accounts.to_device import TELL_OF_LOSS
from cairn.accounts.users import read_account
from cairn.cluster.front import Front
from cairn.cluster.shard.budget_classes import DAY_MS
from cairn.cluster.tasks.queue import Task
from cairn.cluster.tasks.runner import runs
from cairn.runtime.clock import now_ms
from cairn.services.rooms.notices import send_notice


@runs(TELL_OF_LOSS)
async def tell_of_loss(front: Front, pending: Task) -> None:
    """At most once a day for each device, as any server can cause it."""
    account = await front.cluster.call(read_account, pending.subject)
    if account is None or account.is_deactivated:
        return
    device_id = pending.details.decode()
    body = (
        f"While your session {device_id} was away, this server ran short of space, and dropped "
        "some of what was waiting for that session. So it may lack the keys for some encrypted "
        "messages. Your key backup or another of your sessions may have them."
    )
    name, content = f"{device_id} {now_ms() // DAY_MS}", {"msgtype": "m.text", "body": body}
    await send_notice(front, "budget", name, pending.subject, content)
