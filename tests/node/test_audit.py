"""A member whose rows match the others' still steps aside if its revision has frozen or leapt."""

from types import SimpleNamespace

import pytest

from cairn.cluster.roster import NodeEntry, Roster
from cairn.node.etcd.audit import Auditor
from cairn.runtime.errors import Unavailable

NODES = [NodeEntry(name, name, 7400, 8008, 8448) for name in "abc"]


class Control:
    def __init__(self, members, revision, value=b"", is_frozen=False):
        self.members, self.revision, self.value, self.is_frozen = (
            members,
            revision,
            value,
            is_frozen,
        )

    async def read(self, _):
        return b""

    async def voters(self):
        return list(self.members)

    async def commit(self, _):
        for member in self.members.values():
            member.revision += not member.is_frozen

    async def read_spans(self, _, revision):
        if revision and not 0 <= self.revision - revision < 100:
            raise Unavailable("That revision is compacted, or in the future")
        row = SimpleNamespace(key=b"key", mod_revision=1, value=self.value)
        response = SimpleNamespace(response_range=SimpleNamespace(kvs=[row]))
        return SimpleNamespace(header=SimpleNamespace(revision=self.revision), responses=[response])


@pytest.mark.parametrize(
    ("own", "finding"),
    [
        ({"revision": 9}, None),
        ({"revision": 9, "is_frozen": True}, "takes no writes"),
        ({"revision": 1 << 24, "value": b"skipped a write"}, "differs from another"),
    ],
)
async def test_only_a_damaged_member_steps_aside(own, finding):
    reasons, charter = [], SimpleNamespace(roster=Roster(1, NODES))
    auditor = Auditor(
        SimpleNamespace(entry=lambda: NODES[0], charter=charter), None, reasons.append
    )
    members = auditor._controls
    members |= {node.log_address: Control(members, 10) for node in NODES}
    members[NODES[0].log_address] = Control(members, **own)
    if finding:
        with pytest.raises(Unavailable, match=finding):
            await auditor.require_sound()
    else:
        await auditor.require_sound()
    assert len(reasons) == bool(finding)
