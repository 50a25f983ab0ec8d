"""The pulse spares etcd a read only while its member is plainly following."""

from types import SimpleNamespace

import pytest

from cairn.node.etcd import pulse
from cairn.runtime.errors import Unavailable


class Member:
    is_defragmenting = False

    def __init__(self):
        self.now = self.up_to_date_at = self.revision = self.reads = 0
        self.applies_writes = self.is_current = True

    async def status(self, timeout_s):
        self.now += 1
        self.revision += self.applies_writes
        return SimpleNamespace(leader=1, header=SimpleNamespace(revision=self.revision))

    async def read(self, key):
        self.reads += 1
        if not self.is_current:
            raise Unavailable("No quorum")
        self.up_to_date_at = self.now

    async def voters(self):
        return ["a", "b", "c"]


@pytest.mark.parametrize(
    ("applies_writes", "probes"), [(False, 2), (True, 5)], ids=["cut-off", "far-behind"]
)
async def test_few_reads_still_find_a_member_out_of_touch(monkeypatch, applies_writes, probes):
    member = Member()
    monkeypatch.setattr(pulse, "elapsed_s", lambda: member.now)
    felt = pulse.Pulse(member)
    for _ in range(12):
        await felt.probe(may_lag=False)
    assert (member.reads, felt.complaint, felt.voter_count) == (3, "", 3)

    member.applies_writes, member.is_current = applies_writes, False
    for _ in range(probes):
        await felt.probe(may_lag=False)
    assert "cannot reach a majority" in felt.complaint

    member.applies_writes = member.is_current = True
    await felt.probe(may_lag=False)
    assert felt.complaint == ""
