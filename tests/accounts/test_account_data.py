from tests.accounts.members import eventually, fresh_name, register, share_room


def to_device(reply):
    return [event["content"]["n"] for event in reply.get("to_device", {}).get("events", [])]


def send(sender, transaction, recipient, device_id, number):
    messages = {recipient.user_id: {device_id: {"n": number}}}
    sender.ok("PUT", f"/sendToDevice/test/{transaction}", {"messages": messages})


def test_a_sync_has_only_the_account_data_that_changed(cairn):
    user, other = register(cairn), register(cairn)
    path = f"/user/{user.user_id}/account_data"
    user.ok("PUT", f"{path}/a", {"v": 1})
    user.ok("PUT", f"{path}/b", {"v": 1})
    user.sync()
    user.ok("PUT", f"{path}/b", {"v": 2})
    user.ok("PUT", f"{path}/b", {"v": 2.5, "big": 2**70})
    [event] = user.sync()["account_data"]["events"]
    assert event == {"type": "b", "content": {"v": 2.5, "big": 2**70}}
    assert user.ok("GET", f"{path}/a") == {"v": 1}
    assert other.refusal("GET", f"{path}/a") == (403, "M_FORBIDDEN")
    assert user.refusal("PUT", f"{path}/a", [1]) == (400, "M_BAD_JSON")
    assert user.refusal("PUT", f"{path}/m.fully_read", {})[0] == 405


def test_account_data_stops_at_its_quota_and_can_shrink(cairn):
    user = register(cairn)
    path, large = f"/user/{user.user_id}/account_data", {"v": "x" * 500_000}
    statuses = [user.request("PUT", f"{path}/{n}", large).status_code for n in range(34)]
    assert statuses == [200] * 33 + [403]
    user.ok("PUT", f"{path}/0", {})
    user.ok("PUT", f"{path}/33", large)


def test_tags_and_filters_come_back(cairn):
    user = register(cairn)
    tags = f"/user/{user.user_id}/rooms/!room:example.org/tags"
    user.ok("PUT", f"{tags}/u.a", {"order": 0.5})
    user.ok("PUT", f"{tags}/u.b", {})
    user.ok("DELETE", f"{tags}/u.b")
    assert user.ok("GET", tags) == {"tags": {"u.a": {"order": 0.5}}}
    path, definition = f"/user/{user.user_id}/filter", {"room": {"timeline": {"limit": 3}}}
    assert user.ok("GET", f"{path}/{user.ok('POST', path, definition)['filter_id']}") == definition
    assert user.refusal("POST", path, {"room": 1}) == (400, "M_BAD_JSON")


def test_to_device_messages_arrive_once_and_in_order(cairn):
    sender, phone = register(cairn), register(cairn)
    laptop = phone.log_in()
    phone.sync()
    for number in range(130):
        send(sender, number, phone, phone.device_id, number)
    send(sender, 5, phone, phone.device_id, 5)
    send(sender, "all", phone, "*", 130)
    start = phone.since
    first = to_device(phone.sync())
    phone.since = start
    assert to_device(phone.sync()) == first, "A reply that was lost must be given again"
    assert first + to_device(phone.sync()) == list(range(131))
    assert to_device(phone.sync()) == []
    phone.since = None
    assert to_device(phone.sync()) == []
    assert to_device(laptop.sync()) == [130]


def test_a_profile_reaches_rooms_and_the_directory(cairn):
    user, friend, stranger = register(cairn), register(cairn), register(cairn)
    room_id = user.ok("POST", "/createRoom", {"invite": [friend.user_id]})["room_id"]
    friend.ok("POST", f"/join/{room_id}", {})
    word = fresh_name()
    for name in ("Old", f"Émile {word}"):
        user.ok("PUT", f"/profile/{user.user_id}/displayname", {"displayname": name})
    member = f"/rooms/{room_id}/state/m.room.member/{user.user_id}"
    eventually(lambda: friend.ok("GET", member).get("displayname") == name)

    def found(searcher, term):
        results = searcher.ok("POST", "/user_directory/search", {"search_term": term})["results"]
        return [result["user_id"] for result in results]

    assert found(friend, f"ÉMI {word[:9]}") == found(friend, user.user_id) == [user.user_id]
    assert found(friend, f"old {word}") == found(stranger, word) == []
    share_room(friend, user)
    assert found(stranger, word) == [user.user_id]


def test_profile_fields_are_checked(cairn):
    user, other = register(cairn), register(cairn)
    path = f"/profile/{user.user_id}"
    user.ok("PUT", f"{path}/org.example.pets", {"org.example.pets": ["cat"]})
    assert other.ok("GET", f"{path}/org.example.pets") == {"org.example.pets": ["cat"]}
    user.ok("DELETE", f"{path}/org.example.pets")
    assert other.refusal("GET", f"{path}/org.example.pets") == (404, "M_NOT_FOUND")
    assert other.refusal("PUT", f"{path}/displayname", {"displayname": "x"})[0] == 403
    assert user.refusal("PUT", f"{path}/displayname", {"displayname": 1})[0] == 400
    assert user.refusal("PUT", f"{path}/a.b", {"a.b": "x" * 66_000}) == (400, "M_PROFILE_TOO_LARGE")
