"""A node that dies during a password change or /logout/all leaves some of the other devices
signed in, and the repeat gets a 401.
"""

from tests.known_bugs.rigs.basics import count, later, parallel, until
from tests.known_bugs.rigs.marks import CONTROL, bug_if, known_bug
from tests.known_bugs.rigs.namespaces import User, WiredCluster

DEVICES = 40


def attempt(c, how, number):
    ada = User(c.nodes[0], f"ada{next(count)}")
    victim = ada.server = c.owners()(ada.id)
    other = next(node for node in c.nodes if node is not victim)

    def device(index):
        token = ada.ok("POST", "/login", ada.proof | {"device_id": f"z{index:03}"})["access_token"]
        ada.ok(
            "POST",
            "/keys/upload",
            {"one_time_keys": {f"curve25519:{k}": f"key{k}" for k in range(100)}},
            token=token,
        )
        return token

    tokens = parallel(device, range(DEVICES), 3)
    for _ in range(50):
        ada.ok(
            "PUT", f"/sendToDevice/m.test/{next(count)}", {"messages": {ada.id: {"*": {"n": 1}}}}
        )
    request = (
        "POST",
        how,
        {"auth": ada.proof, "new_password": "a new password"} if how == "/account/password" else {},
    )
    ada.ok("GET", "/account/whoami", at=other)
    asking = later(ada.once, *request)
    if not CONTROL:
        until(
            lambda: (
                asking.done()
                or ada.once("GET", "/account/whoami", at=other, token=tokens[0])[0] == 401
            ),
            20,
            0,
        )
        victim.kill()
    first = asking.result()[0]
    if not CONTROL:
        victim.start()
    c.wait()
    again = first if first == 200 else ada.answered(*request)[0]

    def alive():
        return sum(
            ada.answered("GET", "/account/whoami", token=token)[0] == 200 for token in tokens
        )

    until(lambda: not alive(), 20, 2)
    logins = [
        ada.answered("POST", "/login", ada.proof | more)[0]
        for more in ({}, {"password": "a new password"})
    ]
    print(
        f"{how}, attempt {number}: it gave {first} and its repeat {again}. The old and the new "
        f"password give {logins}. "
        f"Expected 0 other devices signed in 20 s later, got {(left := alive())} of {DEVICES}"
    )
    return left


@known_bug("half-done-sign-out", strict=False, slow=True, root=True)
def test_sign_out_half_done(world):
    c = WiredCluster(world)
    bug_if(
        any(
            any(attempt(c, how, number) for number in range(1 if CONTROL else 3))
            for how in ("/account/password", "/logout/all")
        )
    )
