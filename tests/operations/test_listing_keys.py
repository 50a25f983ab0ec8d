"""`cairn key list` gives whole IDs, also to a pipe."""


def test_a_rotated_keys_id_is_not_cut_short(start_cairn):
    server = start_cairn(shards=1)
    keys = server.report("key", "rotate")["keys"]
    said = server.run("key", "list").stdout
    assert [key["key_id"] in said for key in keys] == [True, True]
