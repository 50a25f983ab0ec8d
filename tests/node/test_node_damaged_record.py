"""A record that is damaged on etcd's leader never gets a majority through a node that joins."""

from cairn.cluster.commit.records import encode_record
from cairn.cluster.directory import Head, encode, head_key, record_key
from cairn.node.etcd.record_check import looks_sound
from cairn.storage.logs.etcd import is_leader
from tests.node import test_node_damaged_database as rows
from tests.node.notes import healthy
from tests.node.test_node_old_disks import control_of

RECORD = encode_record({b"key": b"a value that is nowhere else"})


def test_a_flipped_bit_in_any_key_or_in_a_records_content_is_suspected():
    heads = [(head_key(1), encode(Head(1, 7, 0))), (head_key(3), encode(Head(1, 2, 0)))]
    records = [(record_key(*each), RECORD) for each in [(1, 5), (1, 6), (1, 7), (3, 2)]]
    assert looks_sound(records, heads, True)
    assert looks_sound(records[:2], heads, False)
    assert not looks_sound([(records[3][0], RECORD.replace(b"else", b"elsd"))], heads, True)
    for number, (key, _) in enumerate(records):
        for bit in range(8 * len(key)):
            flipped = (int.from_bytes(key) ^ 1 << bit).to_bytes(len(key))
            page = [*records[:number], (flipped, RECORD), *records[number + 1 :]]
            assert not looks_sound(page, heads, True), flipped


async def test_a_joiner_gets_a_sound_copy_of_the_record(start_cairn, monkeypatch):
    """It is of a shard that does not exist, so that nothing trims it."""
    monkeypatch.setattr(rows, "KEY", record_key(249, 1))
    monkeypatch.setattr(rows, "VALUE", RECORD)
    server = start_cairn(nodes=3, shards=1)
    await rows.store_row(server)
    nodes = server.nodes()
    await rows.outrun_followers(server, nodes[0])
    leads = [is_leader(await control_of(server, node).status(30)) for node in nodes]
    joiner, _, leader = (nodes[n] for n in sorted(range(3), key=leads.__getitem__))
    await rows.damage(server, leader)
    server.kill(joiner)
    server.restart(joiner)
    await healthy(server)
    assert await rows.is_sound(server, joiner)
