from urllib.parse import quote

from cairn.cluster.deployment.home import Home

HELLO = {"msgtype": "m.text", "body": "hello"}


def related(kind, event_id, **more):
    return HELLO | {"m.relates_to": {"rel_type": kind, "event_id": event_id}} | more


async def bundle(client, room, event_id):
    return (await client.call("GET", "rooms", room, "event", event_id))["unsigned"]["m.relations"]


async def test_threads_are_listed_paged_and_summed_up_through_a_redaction(users, ask):
    ada, bob, eve = users
    room = await ada.create_room()
    for user in (bob, eve):
        await user.join(room)
    old, new = await ada.send(room, HELLO), await ada.send(room, HELLO)
    replies = [await bob.send(room, related("m.thread", old)) for _ in range(4)]
    await bob.send(room, related("m.thread", new))
    last = await bob.send(room, related("m.thread", old))
    base = f"/_matrix/client/v1/rooms/{quote(room)}"

    async def listed(client, path):
        page = (await ask(client.access_token, base + path)).ok()
        return [event["event_id"] for event in page["chunk"]], page.get("next_batch")

    assert await listed(eve, "/threads") == ([old, new], None)
    assert await listed(eve, "/threads?include=participated") == ([], None)
    await bob.call("PUT", "rooms", room, "redact", last, "1", body={})
    assert await listed(bob, "/threads?include=participated") == ([new, old], None)
    summary = (await bundle(eve, room, old))["m.thread"]
    assert (summary["count"], summary["latest_event"]["event_id"]) == (4, replies[-1])
    for direction, expected in (("f", replies), ("b", replies[::-1])):
        path = f"/relations/{quote(old)}/m.thread?limit=3&dir={direction}"
        first, token = await listed(eve, path)
        assert (first, await listed(eve, f"{path}&from={token}")) == (
            expected[:3],
            (expected[3:], None),
        )


async def test_only_the_sender_s_newest_edit_is_shown(users):
    ada, bob, _ = users
    room = await ada.create_room()
    await bob.join(room)
    original = await ada.send(room, HELLO)
    edit = related("m.replace", original, **{"m.new_content": HELLO})
    first, second = await ada.send(room, edit), await ada.send(room, edit)
    await bob.send(room, edit)
    assert (await bundle(bob, room, original))["m.replace"]["event_id"] == second
    await ada.call("PUT", "rooms", room, "redact", second, "1", body={})
    assert (await bundle(bob, room, original))["m.replace"]["event_id"] == first


async def test_a_reaction_counts_once_until_it_is_redacted(users):
    ada = users[0]
    room = await ada.create_room()
    target = await ada.send(room, HELLO)
    reaction = {"m.relates_to": {"rel_type": "m.annotation", "event_id": target, "key": "+1"}}
    sent = await ada.send(room, reaction, "m.reaction")
    again = await ada.request("PUT", f"/rooms/{quote(room)}/send/m.reaction/x", reaction)
    assert again.json()["errcode"] == "M_DUPLICATE_ANNOTATION"
    await ada.call("PUT", "rooms", room, "redact", sent, "1", body={})
    assert await ada.send(room, reaction, "m.reaction") != sent


async def test_an_admin_sees_a_report_and_blocks_the_room(users, cairn, ask):
    ada, bob, eve = users
    room = await ada.create_room(name="Loud")
    await bob.join(room)
    event_id = await ada.send(room, HELLO)
    await bob.call("POST", "rooms", room, "report", event_id, body={"reason": "spam"})
    secret, admin = Home.around(cairn.data).admin_secret(), "/_synapse/admin/v1"
    assert (await ask(bob.access_token, f"{admin}/event_reports")).status == 403
    found = (await ask(secret, f"{admin}/event_reports?room_id={quote(room)}")).ok()
    assert [(r["event_id"], r["sender"]) for r in found["event_reports"]] == [
        (event_id, ada.user_id)
    ]
    rooms = (await ask(secret, f"{admin}/rooms?search_term={quote(room)}")).ok()["rooms"]
    assert [(r["name"], r["joined_members"]) for r in rooms] == [("Loud", 2)]
    (await ask(secret, f"{admin}/rooms/{quote(room)}/block", "PUT", b'{"block":true}')).ok()
    assert (await eve.request("POST", f"/join/{quote(room)}", {})).status == 403
