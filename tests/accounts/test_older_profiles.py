from cairn.accounts.erasures import erasure_of
from cairn.accounts.profiles import PROFILES, WORDS, users_with_word
from cairn.accounts.users import ACCOUNTS, Account
from tests.rigs.local import LocalCluster
from tests.rigs.migrations import migrate_again
from tests.rooms.room_rig import ADA


def store(profile, is_deactivated):
    def write(shard):
        ACCOUNTS.put(shard, ADA, value=Account(0, is_deactivated=is_deactivated))
        PROFILES.put(shard, ADA, value=profile.encode())

    return write


async def test_names_are_indexed_by_the_new_rule(tmp_path):
    async with LocalCluster(tmp_path) as local:
        await local.on_shard(ADA, store('{"displayname":"Zoë"}', False))
        await local.on_shard(ADA, lambda shard: WORDS.put(shard, "zoë", ADA, value=True))
        await local.on_shard(ADA, migrate_again(45))
        found = await local.on_shard(
            ADA, lambda s: [[*users_with_word(s, w)] for w in ("zoe", "zoë")]
        )
        assert found == [[ADA], []]


async def test_only_a_closed_account_with_no_profile_counts_as_erased(tmp_path):
    async with LocalCluster(tmp_path) as local:
        erased = []
        for account in (("{}", False), ('{"displayname":"Ada"}', True), ("{}", True)):
            await local.on_shard(ADA, store(*account))
            await local.on_shard(ADA, migrate_again(46))
            erased.append(await local.on_shard(0, lambda shard: bool(erasure_of(shard, ADA, 1))))
        assert erased == [False, False, True]
