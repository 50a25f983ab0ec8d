"""A node that dies during a deactivation leaves the account closed, with devices that stay
signed in and can do everything.
"""

from tests.known_bugs.rigs.basics import count, later, parallel, q, until
from tests.known_bugs.rigs.marks import CONTROL, bug_if, known_bug
from tests.known_bugs.rigs.namespaces import User, WiredCluster

DEVICES = 40


def attempt(c, number):
    ada = User(c.nodes[0], f"ada{number}")
    victim = ada.server = c.owners()(ada.id)
    other = next(node for node in c.nodes if node is not victim)
    ada.room()
    ada.ok("PUT", f"/user/{q(ada.id)}/account_data/secret", {"x": 1})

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
    ada.ok("GET", "/account/whoami", at=other)
    closing = later(ada.once, "POST", "/account/deactivate", {"auth": ada.proof})
    if not CONTROL:
        # The asking device is the first to go, as its ID sorts first.
        until(
            lambda: closing.done() or ada.once("GET", "/account/whoami", at=other)[0] == 401, 20, 0
        )
        victim.kill()
    first = closing.result()[0]
    if not CONTROL:
        victim.start()
    c.wait()
    again = (
        first
        if first == 200
        else ada.answered("POST", "/account/deactivate", {"auth": ada.proof}, at=other)[0]
    )
    login = ada.answered("POST", "/login", ada.proof)[0]

    def alive():
        return [
            token
            for token in tokens
            if ada.answered("GET", "/account/whoami", token=token)[0] == 200
        ]

    until(lambda: not alive(), 30, 2)
    left = alive()
    print(
        f"attempt {number}: deactivation gave {first}, its repeat {again}, a login {login}. "
        f"Expected 0 devices signed in if it is closed, got {len(left)} of {DEVICES}"
    )
    if login == 200 or not left:
        return False
    data = ada.answered("GET", f"/user/{q(ada.id)}/account_data/secret", token=left[0])
    made = ada.answered("POST", "/createRoom", {}, token=left[0])[0]
    closed = ada.answered("POST", "/account/deactivate", {"auth": ada.proof}, token=left[0])[0]
    print(
        f"  30 s later such a device reads account data {data}, makes a room ({made}), and "
        f"cannot finish the deactivation ({closed})"
    )
    return True


@known_bug("half-done-sign-out", strict=False, root=True)
def test_deactivation_half_done(world):
    c = WiredCluster(world)
    bug_if(any(attempt(c, number) for number in range(1 if CONTROL else 4)))
