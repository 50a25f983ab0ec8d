"""A 21st key backup, a 101st filter and a 501st device each get a 200 and delete the oldest,
with its room keys or waiting messages.

A 21st key backup, a 101st filter and a 501st device each delete the oldest, and all get a 200. In
the control: one fewer of each.
"""

from concurrent.futures import ThreadPoolExecutor

from tests.known_bugs.rigs.basics import count, q
from tests.known_bugs.rigs.graphs import Local
from tests.known_bugs.rigs.marks import CONTROL, bug_unless, known_bug
from tests.known_bugs.rigs.web import call


@known_bug("limits-delete")
def test_k14_limits_delete_data(world):
    home = world.cairn(shards=2, budget="1GB").start()
    alice, bob, over = Local(home), Local(home, "bob"), not CONTROL
    backup = {
        "algorithm": "m.megolm_backup.v1.curve25519-aes-sha2",
        "auth_data": {"public_key": "x"},
    }
    version = alice.ok("POST", "/room_keys/version", backup)["version"]
    key = f"/room_keys/keys/{q('!r:example.org')}/session?version={version}"
    alice.ok(
        "PUT",
        key,
        {
            "first_message_index": 0,
            "forwarded_count": 0,
            "is_verified": True,
            "session_data": {"ciphertext": "the only copy"},
        },
    )
    for _ in range(19 + over):
        alice.ask("POST", "/room_keys/version", backup)

    filters = f"/user/{q(alice.id)}/filter"
    sync = (
        "/sync?timeout=0&filter="
        + alice.ok("POST", filters, {"room": {"timeline": {"limit": 7}}})["filter_id"]
    )
    for n in range(99 + over):
        alice.ok("GET", sync)  # It is in use all the while.
        alice.ask("POST", filters, {"room": {"timeline": {"limit": 10 + n}}})

    alice.ok(
        "PUT",
        f"/sendToDevice/m.test/{next(count)}",
        {"messages": {bob.id: {bob.device: {"room key": 1}}}},
    )
    login = {
        "type": "m.login.password",
        "identifier": {"type": "m.id.user", "user": "bob"},
        "password": "a long password",
    }
    with ThreadPoolExecutor(2) as pool:
        list(
            pool.map(
                lambda _: call(home.port, "POST", "/_matrix/client/v3/login", login),
                range(499 + over),
            )
        )
    home.stop()
    home.start()  # A front remembers the filter until then.
    status, reply = bob.ask("GET", "/sync?timeout=0")

    got = {
        "the backed-up key": alice.ask("GET", key)[0],
        "a sync with the filter": alice.ask("GET", sync)[0],
        "the first device's sync": status,
    }
    print(
        "expected: 200 for each, and 1 waiting to-device message\ngot:     ",
        got,
        len(reply.get("to_device", {}).get("events", [])),
    )
    bug_unless(set(got.values()) == {200})
