import random

from cairn.cluster.overlay import Overlay
from cairn.cluster.tables import key_of, parts_of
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
            in_flight.append(overlay.cut())
        elif roll < 0.64 and in_flight:
            engine.write([(b"p" + key, value) for key, value in in_flight.pop(0).items()])
            overlay.landed()
        else:
            end, limit, reverse = bytes([rng.randrange(61)]), rng.randint(1, 9), rng.random() < 0.5
            rows = sorted((row for row in model.items() if key <= row[0] < end), reverse=reverse)
            assert overlay.scan(key, end, limit, reverse) == rows[:limit]
            assert overlay.get(key) == model.get(key)
    engine.close()


def test_keys_keep_order_and_no_text_reaches_into_a_neighbour():
    parts = [(text, number) for text in ["", "a", "a\0", "a\0b", "ab", "😀"] for number in [0, 256]]
    assert sorted(parts, key=lambda pair: key_of(*pair)) == sorted(parts)
    assert [parts_of(key_of(*pair), str, int) for pair in parts] == parts
    assert {text for text, _ in parts if key_of(text, 1).startswith(key_of("a"))} == {"a"}
