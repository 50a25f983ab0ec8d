"""A copy of an invite arrives after more have come and ended than a membership's row lists."""

from cairn.accounts import memberships, older_invites
from cairn.accounts.memberships import Membership
from cairn.cluster.budget.payers import Payer
from cairn.cluster.budget.reservations import held
from cairn.cluster.shard.budget_classes import STRANGERS
from tests.federation.test_invites_that_go_stale import alice, host, shown_as
from tests.rigs.local import LocalCluster
from tests.rigs.time_passing import crowd_shares, expire_all, pass_time

__all__ = ["alice", "host"]

USER, ROOM = "@ada:cairn.test", "!a:far.test"


async def test_it_stays_ended(alice, host):
    reasons = map(str, range(17))
    invites = [await host.offer(host.member(alice, "invite", reason=each)) for each in reasons]
    await host.link.send([host.member(alice, "leave")])
    await host.offer(invites[0])
    assert await shown_as(alice, host.room.id) is None


async def test_whoever_pushes_it_out_pays_until_it_expires(tmp_path, monkeypatch):
    def offer(shard, number, server):
        payer = Payer(STRANGERS.name, server)
        invite = Membership("invite", f"${number}", f"@bob:{server}", shown=b"[]", payer=payer)
        memberships.record_invite(shard, USER, ROOM, invite)
        return memberships.membership_in(shard, USER, ROOM).event_id == invite.event_id

    def work(shard):
        assert offer(shard, 0, "far.test")
        assert all(offer(shard, number, "loud.test") for number in range(1, 60))
        assert held(shard, STRANGERS, "far.test") == 0
        assert held(shard, STRANGERS, "loud.test") > 4000
        assert not offer(shard, 0, "far.test")
        crowd_shares(monkeypatch)
        for days in 31, 62:  # The last invite's end pushes out one more.
            pass_time(monkeypatch, days * 86_400)
            expire_all(shard)
        assert held(shard, STRANGERS) == 0
        assert not any(older_invites.OLDER_INVITES.under(shard))

    async with LocalCluster(tmp_path, shards=1, level=7) as local:
        await local.on_shard(0, work)
