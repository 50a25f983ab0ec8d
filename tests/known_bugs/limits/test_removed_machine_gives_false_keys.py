"""The other cluster of a move has not heard of a removal, so it still recognises that machine,
which gives it a list of keys of its own making. The true list comes afterwards.
In the control the removed machine is silent.
"""

from contextlib import suppress

from cairn.cluster.deployment.access import Access
from cairn.cluster.deployment.certificates import self_signed
from cairn.move.partner import OLD_CLUSTER, KeyList, Partner, exchange_keys
from cairn.runtime.errors import Unavailable
from tests.node.test_charter_damage import home
from tests.rigs.known_bugs import CONTROL, bug_unless, known_bug

__all__ = ["home"]


@known_bug("removed-machine-gives-false-keys")
async def test_the_machines_that_stay_are_trusted(home):
    def keys(version):
        return KeyList("old", version, self_signed("old.test"), has_removed=version > 1)

    access = Access(home)
    partner = Partner(access, OLD_CLUSTER, lambda _: b"")
    await partner.learn(keys(1))
    for given in [keys(1000)] * (not CONTROL) + [true := keys(2)]:
        with suppress(Unavailable):
            await exchange_keys.function(partner, given)
    await access.close()
    bug_unless(partner.trusts(true))
