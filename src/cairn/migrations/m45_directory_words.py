"""Before format 6, the user directory cut names into words by another rule."""

from cairn.accounts.profiles import PROFILES, WORDS, indexed_words
from cairn.accounts.users import is_deactivated
from cairn.cluster.shard.migrating import Progress, migration
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import parts_of
from cairn.protocol.canonical import decode_object


@migration(45)
def index_names_again(shard: Shard, progress: Progress) -> None:
    for key, _ in PROFILES.table.under(shard):
        [user_id] = parts_of(key, str)
        for word in _words_of(shard, user_id):
            if not WORDS.get(shard, word, user_id):
                WORDS.put(shard, word, user_id, value=True)
        shard.pause()
    for key, _ in WORDS.table.under(shard):
        word, user_id = parts_of(key, str, str)
        if word not in _words_of(shard, user_id):
            WORDS.delete(shard, word, user_id)
        shard.pause()


def _words_of(shard: Shard, user_id: str) -> set[str]:
    stored = None if is_deactivated(shard, user_id) else PROFILES.get(shard, user_id)
    return indexed_words(user_id, decode_object(stored)) if stored else set()
