"""A device that signs in while its user's join to an encrypted room is held up is never
announced to the room's members, so they do not encrypt for it.
"""

from tests.known_bugs.rigs.basics import later, parallel, q, until
from tests.known_bugs.rigs.marks import CONTROL, bug_if, known_bug
from tests.known_bugs.rigs.namespaces import Node, User, WiredCluster


@known_bug("join-races", strict=False, root=True)
def test_new_device_never_announced(world):
    c = WiredCluster(world)
    owner_of = c.owners()
    ada, bob = User(c.nodes[0], "ada"), User(c.nodes[0], "bob")
    encryption = [{"type": "m.room.encryption", "content": {"algorithm": "m.megolm.v1.aes-sha2"}}]
    room = next(
        r
        for r in (ada.room(initial_state=encryption) for _ in range(60))
        if owner_of(r) is not owner_of(bob.id)
    )
    ends = owner_of(room), owner_of(bob.id)
    ada.server = bob.server = next(node for node in c.nodes if node not in ends)

    def devices():
        return sorted(
            ada.ok("POST", "/keys/query", {"device_keys": {bob.id: []}})["device_keys"].get(
                bob.id, {}
            )
        )

    since, known = ada.ok("GET", "/sync")["next_batch"], None

    def sync():
        """As a client does: it fetches the devices of whoever is listed as changed."""
        nonlocal since, known
        reply = ada.ok("GET", f"/sync?timeout=500&since={since}")
        since = reply["next_batch"]
        if bob.id in reply.get("device_lists", {}).get("changed", []):
            known = devices()
        return known

    if not CONTROL:
        ends[0].ignore(ends[1])
        ends[1].ignore(ends[0])
    joining = later(bob.ok, "POST", f"/join/{q(room)}", {})
    if until(lambda: sync() is not None, 30, 0) is False:
        raise RuntimeError("Ada never heard of the join")
    before, token = (
        since,
        bob.ok("POST", "/login", bob.proof | {"device_id": "PHONE"})["access_token"],
    )
    bob.ok(
        "POST",
        "/keys/upload",
        {
            "device_keys": {
                "user_id": bob.id,
                "device_id": "PHONE",
                "algorithms": [],
                "keys": {"ed25519:PHONE": "k"},
                "signatures": {},
            }
        },
        token=token,
    )
    print(
        "Ada saw the join and fetched Bob's devices. Then his phone's keys got a 200. His join "
        "had its reply by then:",
        joining.done(),
    )
    joining.result()
    parallel(Node.ignore, ends)
    until(lambda: sync() == ["PHONE"], 30, 0)
    changes = ada.ok("GET", f"/keys/changes?from={before}&to={since}")
    print(
        f"After 30 s of syncing, expected Ada to know of {devices()}, got {known}. "
        f"/keys/changes since her fetch: {changes}"
    )
    bug_if(known != devices())
