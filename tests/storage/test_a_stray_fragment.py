"""A fragment's file gains a leading zero while its node runs."""

from tests.rigs.basics import until
from tests.rigs.machines import Machines, Visitor
from tests.rigs.web import call


def test_verify_passes_once_the_fragment_is_rebuilt(world):
    cluster = Machines(world).up()
    token, vault = Visitor(cluster).token, cluster.data("b") / "vault"
    path = "/_matrix/media/v3/upload"
    assert call(cluster.address("a"), "POST", path, bytes(600_000), token)[0] == 200
    (file,) = until(lambda: [f for f in vault.glob("[!.]*/*") if f.stat().st_size > 200_000])
    stray = file.rename(file.with_suffix(f".0{file.suffix[1:]}"))
    assert until(lambda: cluster.run("a", "verify")[0] == 0, 120, 2)
    assert (file.exists(), stray.exists()) == (True, True)
