"""A node that was evicted before it could draw a reserve key holds up no revocation."""

from types import SimpleNamespace

from cairn.cluster.deployment.reserve_keys import usable_reserves
from cairn.cluster.roster import NodeEntry, Revocation, Roster, Trust
from cairn.storage.logs.embedded import EmbeddedLog


async def test_it_is_not_awaited(tmp_path):
    a, e = (NodeEntry(name, name, 1, 2, 3) for name in "ae")
    roster = Roster(9, [a], [e], revocation=Revocation(["d"], Trust("next")))
    log = EmbeddedLog(tmp_path, 1 << 30)
    access = SimpleNamespace(log=log, charter=SimpleNamespace(is_local=False))
    assert (await usable_reserves(access, roster)).keys() == {"e"}
    await log.close()
