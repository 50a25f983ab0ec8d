"""No table may be declared without a class of the budget and a rule that bounds it."""

from cairn.cluster.budget.reservations import DELETERS
from cairn.cluster.shard.budget_classes import BRIDGES, FLOOR, HISTORY, WORKING, shared_classes
from cairn.cluster.shard.tables import TABLES, Keep
from cairn.rooms.gaps.compacted_ids import IDS_CLASS
from tests.budget.floods import BY_MEMBERS, IN_ROOMS
from tests.budget.floods_that_pass import CAPPED, PASSING

FLOODS = BY_MEMBERS, IN_ROOMS, PASSING, CAPPED
OF_TESTS = {*range(16, 20), 253, 254, *range(65_000, 1 << 16)}
OURS = [table for number, table in TABLES.items() if number not in OF_TESTS]

FIXED = """5 6 22 54 56 1521
123 131 134 142 148 154 158 159 160 168 172 175 185 186 201 203 213 217 240 241
242 243 256 340 530 531 554 590 68 800 1051 1152 1384 2180 2770 2870"""
"""A fixed number of rows on a shard, or none is added any more."""
BY_OPERATOR = """55 115 116 124 171 191 202 216 226 232 236 237 239 247 248 591 592 593 594 595 596
710 711 712 910 911 1150 1151 1204 1205 1380 1381 1382 1383 1501 1540 1541 1542
2166 2167 2168 2280 2281 2772 2776"""
"""Only an operator, an admin, a restore or an import adds rows."""
ONE_EACH = """1522 3 10 11 20 21 50 51 64 65 76 77 83 90 101 106 110 121 138 153 157
2101 2103 2104
167 169 170 184 194 195 207 1600 1642 1700
208 210 211 214 215 224 227 230 341 550 551 555 680 1000 1050 1200 1320 1560 1563
2165 2169 2520 2771 2775 2777"""
"""A small row or two for each room, account, device, blob or server that is counted elsewhere."""
FLOODED_APART = "2 1520 2100 2640 2641 2642 2773 2774"
"""In `test_floods_that_pass`, `test_cuts_that_would_grow`, `test_skeletons`,
`test_compacted_ids`, `test_redactions_behind_a_cut` and `test_bridge_faults`."""


def test_every_table_has_a_flood_or_is_listed_with_its_reason():
    """Rows of a class with a share are reserved against their owner before they are written."""
    flooded = set().union(*(each for group in FLOODS for each in group.values()))
    listed = [
        int(n) for each in (FIXED, BY_OPERATOR, ONE_EACH, FLOODED_APART) for n in each.split()
    ]
    unreserved = {
        number
        for number, table in TABLES.items()
        if number not in OF_TESTS and not set(table.retention.classes()) <= {*shared_classes()}
    }
    assert unreserved - {*flooded, *listed} == set(), "Add each to a flood, or to a list above"


def test_every_table_has_a_class_and_a_bound():
    assert [t.name for t in OURS if not (t.retention.classes() and t.retention.rule)] == []


def test_no_queue_is_paid_for_with_history():
    queues = [table for table in OURS if table.retention.keep is Keep.QUEUE]
    assert [t.name for t in queues if {FLOOR, HISTORY} & set(t.retention.classes())] == []


def test_every_class_that_a_table_names_has_a_share_or_is_measured():
    named = {each for table in OURS for each in table.retention.classes()}
    assert named <= {FLOOR, HISTORY, WORKING, IDS_CLASS, BRIDGES, *shared_classes()}


def test_whatever_expires_can_be_deleted():
    assert [c.name for c in shared_classes() if c.lifetime_ms and c not in DELETERS] == []
