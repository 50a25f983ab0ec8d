"""A change of credentials that is open at a handover is judged by the new cluster's rule."""

import pytest

from tests.rigs.basics import count, parallel, until
from tests.rigs.web import call


@pytest.mark.parametrize("is_required_there", [False, True])
def test_registrations_during_a_cutover(world, is_required_there):
    required = {"backup.required": "true"}
    old = world.cairn(required, shards=2, budget="1GB")
    settings = required if is_required_there else {}
    new = world.cairn(
        settings, shards=None, budget="1GB", standby=True, server_name=old.server_name
    )
    world.start()
    with (said := world.root / "backup.out").open("w") as output:
        follower = old.begin("backup", "--follow", "--to", world.backups, stdout=output)
    assert until(lambda: "up to date" in said.read_text(), 120)
    old.must("move", "start", "--to", new.data)
    cutover = old.begin("move", "cutover", "--force")

    def register(_):
        statuses = {}
        while cutover.poll() is None:
            wish = {"username": f"u{next(count)}", "auth": {"type": "m.login.dummy"}}
            statuses[wish["username"]] = call(old.port, "POST", "/register", wish)[0]
        return statuses

    got = {name: status for each in parallel(register, range(4)) for name, status in each.items()}
    assert cutover.returncode == 0, cutover.stdout.read()
    if not is_required_there:
        assert set(got.values()) <= {200}
        return
    assert set(got.values()) <= {200, 503}
    follower.wait(60)
    new.stop()
    restored = world.restored(old)
    for name in (name for name, status in got.items() if status == 200):
        path = f"/register/available?username={name}"
        assert call(restored.port, "GET", path)[1]["errcode"] == "M_USER_IN_USE"
