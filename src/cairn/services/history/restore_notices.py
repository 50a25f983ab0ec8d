"""What members are told after a restore, where only they can put something right."""

from cairn.accounts.device_keys import TELL_KEYLESS
from cairn.accounts.users import read_account
from cairn.cluster.front import Front
from cairn.cluster.tasks.queue import Task
from cairn.cluster.tasks.runner import runs
from cairn.rooms.actions.summaries import name_of
from cairn.rooms.unconfirmed import TELL_UNCONFIRMED
from cairn.services.rooms.notices import send_notice


@runs(TELL_KEYLESS)
async def tell_keyless(front: Front, pending: Task) -> None:
    await _tell(
        front,
        pending,
        f"The backup lacks the public keys of your session {pending.details.decode()}, so that "
        "session cannot read new encrypted messages. Export its room keys or check your key "
        "backup, then sign out there, and sign in again.",
    )


@runs(TELL_UNCONFIRMED)
async def tell_unconfirmed(front: Front, pending: Task) -> None:
    room_id = pending.details.decode()
    name = await front.cluster.call(name_of, room_id)
    room = f'"{name}" ({room_id})' if name else room_id
    await _tell(
        front,
        pending,
        f"No other server confirms that you are still in the room {room}. If you left it after "
        "the backup was made, leave it again: what you send there may reach nobody.",
    )


async def _tell(front: Front, pending: Task, text: str) -> None:
    account = await front.cluster.call(read_account, pending.subject)
    if account and not account.is_deactivated:
        content = {"msgtype": "m.text", "body": f"This server was restored from a backup. {text}"}
        transaction_id = f"{pending.number} {pending.details.decode()}"
        await send_notice(front, "restore", transaction_id, pending.subject, content)
