"""`cairn move cutover` never returns if `--dir` is a standby, or a cluster that was moved into
and has no move of its own.
"""

from tests.known_bugs.rigs.marks import CONTROL, bug_if, known_bug


@known_bug("misleading-commands", slow=True)
def test_cutover_hangs_without_a_move(world):
    new = world.up("new", "--budget", "1GB", standby=True)
    old = world.up("old", "--budget", "1GB", "--shards", 2)
    new.wait_up()
    results = {"no move yet": (old if CONTROL else new).attempt("move", "cutover", timeout=35)}
    old.must("move", "start", "--to", new.data)
    old.must("move", "cutover")
    results["after the move"] = (old if CONTROL else new).attempt("move", "cutover", timeout=35)
    for when, (code, text) in results.items():
        print(
            f"{when}: expected an answer; got:",
            "still running after 35 s" if code is None else f"exit {code}",
            repr(text[-110:]),
        )
    bug_if(any(code is None for code, _ in results.values()))
