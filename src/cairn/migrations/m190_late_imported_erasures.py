"""0.6.0 took an erasure that reached it in a move's last pass for one of its own.

Such an erasure spared the members of that time, from whom Synapse had hidden the events.
"""

from cairn.accounts.device_lists import OWN_CHANGES
from cairn.accounts.erasures import ERASURES, outdate_rendered
from cairn.accounts.lifecycle import CLOSING
from cairn.accounts.users import ACCOUNTS
from cairn.cluster.outbox import post
from cairn.cluster.shard.import_phase import IMPORTING
from cairn.cluster.shard.migrating import Progress, migration
from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import parts_of


@migration(190, level=7)
def find_late_imported_erasures(shard: Shard, progress: Progress) -> None:
    if IMPORTING.get(shard) is None:
        return
    for key, _ in ERASURES.table.under(shard, start=progress.cursor):
        [user_id] = parts_of(key, str)
        if _was_erased_by_import(shard, user_id):
            for index in range(shard.host.shard_count):
                post(shard, bind_everyone, index, user_id)
        progress.save(key)
        shard.pause()


def _was_erased_by_import(shard: Shard, user_id: str) -> bool:
    """Copying an account notes a change of its keys, and only closing it here deletes that note."""
    account = ACCOUNTS.get(shard, user_id)
    if not (account and account.is_erased) or CLOSING.get(shard, user_id):
        return False
    return OWN_CHANGES.get(shard, user_id, user_id) is not None


@operation("migrations.bind_everyone_to_erasure", is_postable=True)
def bind_everyone(shard: Shard, index: int, user_id: str) -> None:
    if (erasures := ERASURES.get(shard, user_id)) and erasures[-1].position:
        erasures[-1].position = 0
        ERASURES.put(shard, user_id, value=erasures)
        outdate_rendered(shard)
