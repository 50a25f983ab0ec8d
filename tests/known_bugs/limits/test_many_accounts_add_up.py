"""A hundred members each store what every account is assured of. In the control, five do."""

from cairn.accounts.account_data import write_account_data
from tests.budget.floods import blob
from tests.budget.test_floods_of_rows import BUDGET, POOL, all_bytes, members
from tests.rigs.known_bugs import CONTROL, bug_unless, known_bug
from tests.rigs.local import LocalCluster


@known_bug("many-accounts-add-up")
async def test_they_stay_within_the_pool(tmp_path):
    async with LocalCluster(tmp_path, budget=BUDGET) as local:
        for user in await members(local, 5 if CONTROL else 100):
            await local.call(write_account_data, user, "", "x", blob(60_000))
        bug_unless((await all_bytes(local)).total() < POOL)
