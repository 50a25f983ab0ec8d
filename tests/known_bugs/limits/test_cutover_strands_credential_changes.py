"""Four clients register accounts during a cutover, under a continuous backup that is required.
The control is a rehearsal.
"""

from tests.known_bugs.steps import pair
from tests.rigs.basics import count, need, parallel, until
from tests.rigs.known_bugs import CONTROL, known_bug, verdict
from tests.rigs.web import call


@known_bug("cutover-strands-credential-changes", strict=False)
def test_every_registration_succeeds(world):
    old, new = pair(world, {"backup.required": "true"})
    with (said := world.root / "backup.out").open("w") as output:
        old.begin("backup", "--follow", "--to", world.backups, stdout=output)
    need(until(lambda: "up to date" in said.read_text(), 120), "the backup")
    old.must("move", "start", "--to", new.data)
    cutover = old.begin("move", "cutover", *["--rehearse"] * CONTROL)

    def register(_):
        statuses = set()
        while cutover.poll() is None:
            wish = {"username": f"u{next(count)}", "auth": {"type": "m.login.dummy"}}
            statuses.add(call(old.port, "POST", "/register", wish)[0])
        return statuses

    got = set().union(*parallel(register, range(4)))
    verdict({200}, got, got == {200})
    need(cutover.returncode == 0, cutover.stdout.read())
