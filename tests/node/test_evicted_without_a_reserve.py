"""A node that was evicted before it could draw a reserve key holds up no revocation."""

from types import SimpleNamespace

import pytest

from cairn.cluster.deployment.reserve_keys import usable_reserves
from cairn.cluster.roster import NodeEntry, Revocation, Roster, Trust
from cairn.storage.logs.embedded import EmbeddedLog


@pytest.mark.parametrize(("level", "spared"), [(6, set()), (7, {"e"})])
async def test_it_is_not_awaited_once_the_upgrade_is_final(tmp_path, level, spared):
    a, e = (NodeEntry(name, name, 1, 2, 3) for name in "ae")
    roster = Roster(9, [a], [e], revocation=Revocation(["d"], Trust("next")))
    log = EmbeddedLog(tmp_path, 1 << 30)
    access = SimpleNamespace(log=log, level=level, charter=SimpleNamespace(is_local=False))
    assert (await usable_reserves(access, roster)).keys() == spared
    await log.close()
