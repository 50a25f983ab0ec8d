from tests.accounts.members import fresh_name, operator, register, share_room

ADMIN = "/_synapse/admin"


def test_each_kind_of_report_has_its_own_list(cairn):
    ada, bob, boss = register(cairn), register(cairn), operator(cairn)
    room = share_room(ada, bob, name="Lobby")
    event = bob.ok("PUT", f"/rooms/{room}/send/org.example/1", {"body": "spam"})["event_id"]
    for path in (
        f"rooms/{room}/report/{event}",
        f"rooms/{room}/report",
        f"users/{bob.user_id}/report",
    ):
        ada.ok("POST", f"/{path}", {"reason": "why"})
    [of_event], [of_room], [of_user] = (
        boss.ok("GET", f"{ADMIN}/v1/{kind}_reports")[f"{kind}_reports"]
        for kind in ("event", "room", "user")
    )
    assert (of_event["name"], of_room["name"]) == ("Lobby", "Lobby")
    assert of_user["target_user_id"] == of_event["sender"] == bob.user_id
    whole = boss.ok("GET", f"{ADMIN}/v1/event_reports/{of_event['id']}")
    assert whole["event_json"]["content"] == {"body": "spam"}


def test_users_are_listed_in_the_order_asked_for(cairn):
    boss, stem = operator(cairn), fresh_name()
    made = [register(cairn, stem + letter).user_id for letter in "cadbe"]
    path = f"{ADMIN}/v2/users?name={stem}&order_by=creation_ts&dir=b&limit=3"
    listed = [user for at in (0, 3) for user in boss.ok("GET", f"{path}&from={at}")["users"]]
    assert [user["name"] for user in listed] == made[::-1]
    assert all(user["last_seen_ts"] and not user["suspended"] for user in listed)
    assert boss.refusal("GET", f"{ADMIN}/v2/users?order_by=height") == (400, "M_INVALID_PARAM")
