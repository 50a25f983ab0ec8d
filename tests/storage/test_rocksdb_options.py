from cairn.storage.engines import open_engine


def test_rocksdb_keeps_its_filters_when_it_is_reopened(tmp_path):
    for _ in range(2):
        engine = open_engine("rocksdb", tmp_path, 1 << 30)
        engine.write([(b"key", b"value")])
        engine.close()
        newest = max(tmp_path.rglob("OPTIONS-*"))
        assert "filter_policy=bloomfilter" in newest.read_text()
