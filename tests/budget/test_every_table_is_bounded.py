"""No table may be declared without a class of the budget and a rule that bounds it."""

from cairn.cluster.budget.reservations import DELETERS
from cairn.cluster.shard.budget_classes import FLOOR, HISTORY, WORKING, shared_classes
from cairn.cluster.shard.tables import TABLES, Keep

OF_TESTS = {*range(16, 20), 253, 254, *range(65_000, 1 << 16)}
OURS = [table for number, table in TABLES.items() if number not in OF_TESTS]


def test_every_table_has_a_class_and_a_bound():
    assert [t.name for t in OURS if not (t.retention.classes() and t.retention.rule)] == []


def test_no_queue_is_paid_for_with_history():
    queues = [table for table in OURS if table.retention.keep is Keep.QUEUE]
    assert [t.name for t in queues if {FLOOR, HISTORY} & set(t.retention.classes())] == []


def test_every_class_that_a_table_names_has_a_share_or_is_measured():
    named = {each for table in OURS for each in table.retention.classes()}
    assert named <= {FLOOR, HISTORY, WORKING, *shared_classes()}


def test_whatever_expires_can_be_deleted():
    assert [c.name for c in shared_classes() if c.lifetime_ms and c not in DELETERS] == []
