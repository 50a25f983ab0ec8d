import random

from cairn.cluster.shard.overlay import Overlay
from cairn.cluster.shard.tables import key_of, key_of_texts, parts_of
from cairn.storage.engines import open_engine


def test_an_overlay_reads_like_a_dictionary(tmp_path):
    rng = random.Random(3)
    engine = open_engine("sqlite", tmp_path, 1 << 26)
    overlay, model, in_flight = Overlay(engine, b"p"), {}, []
    for step in range(20_000):
        key, roll = bytes([rng.randrange(60)]), rng.random()
        if roll < 0.3:
            overlay.set(key, model.setdefault(key, b"%d" % step))
        elif roll < 0.6:
            overlay.set(key, None)
            model.pop(key, None)
        elif roll < 0.62 and len(in_flight) < 3:
            in_flight.append(overlay.take_writes())
        elif roll < 0.64 and in_flight:
            engine.write([(b"p" + key, value) for key, value in in_flight.pop(0).items()])
            overlay.landed()
        else:
            end, limit, reverse = bytes([rng.randrange(61)]), rng.randint(1, 9), rng.random() < 0.5
            rows = sorted((row for row in model.items() if key <= row[0] < end), reverse=reverse)
            assert overlay.scan(key, end, limit, reverse) == rows[:limit]
            assert overlay.get(key) == model.get(key)
    engine.close()


def test_a_refreshed_row_is_made_once_for_a_commit_and_never_read_stale(tmp_path):
    engine = open_engine("sqlite", tmp_path, 1 << 26)
    overlay, values, made = Overlay(engine, b"p"), [], []

    def change(value):
        values.append(value)
        before = overlay.write_count
        overlay.refresh(b"k", lambda: made.append(values[-1]) or values[-1])
        assert overlay.write_count > before

    change(b"1"), change(b"2"), change(b"3")
    assert overlay.get(b"k") == b"3"
    change(b"4")
    assert overlay.scan(b"a", b"z", 1, False) == [(b"k", b"4")]
    change(b"5"), change(b"6")
    assert overlay.take_writes() == {b"k": b"6"}
    change(b"7")
    assert overlay.take_writes() == {b"k": b"7"}
    assert overlay.take_writes() == {}
    assert made == [b"1", b"3", b"4", b"6", b"7"]
    engine.close()


def test_keys_keep_order_and_no_text_reaches_into_a_neighbour():
    parts = [(text, number) for text in ["", "a", "a\0", "a\0b", "ab", "😀"] for number in [0, 256]]
    assert sorted(parts, key=lambda pair: key_of(*pair)) == sorted(parts)
    assert [parts_of(key_of(*pair), str, int) for pair in parts] == parts
    assert all(key_of_texts(text, "b", text) == key_of(text, "b", text) for text, _ in parts)
    assert {text for text, _ in parts if key_of(text, 1).startswith(key_of("a"))} == {"a"}
