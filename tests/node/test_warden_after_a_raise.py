from types import SimpleNamespace

from cairn.node.etcd.warden import Warden


async def test_a_log_that_writers_find_crowded_is_compacted_after_the_budget_is_raised():
    roster, revisions = SimpleNamespace(storage=lambda: range(3)), []
    charter = SimpleNamespace(budget_bytes=1_200_000_000, roster=roster, has_etcd=True)

    async def compact(revision):
        revisions.append(revision)

    warden = Warden(
        SimpleNamespace(charter=charter), SimpleNamespace(compact=compact), bool, None, None
    )
    charter.budget_bytes *= 100
    for revision in (1, 2):
        header = SimpleNamespace(revision=revision)
        await warden._compact(SimpleNamespace(dbSizeInUse=33 << 20, header=header))
    assert revisions == [1, 2]
