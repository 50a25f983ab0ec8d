"""`cairn verify` does not vouch for fragments that it could not read."""


def test_a_node_that_is_down_is_named(start_cairn):
    server = start_cairn(nodes=3, shards=2)
    assert "Nothing is wrong" in server.run("verify").stdout
    server.kill(down := server.nodes()[-1])
    said = server.run("verify").stdout
    assert f"fragments on {down.name} were not checked" in said
    assert "Nothing is wrong" not in said
