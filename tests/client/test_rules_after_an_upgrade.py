from tests.accounts.members import register, share_room
from tests.rigs.basics import until

RULES = "/pushrules/global"


def test_every_rule_for_the_old_room_is_copied_but_for_one_that_the_member_has_set(cairn):
    ada, bob = register(cairn), register(cairn)
    old = share_room(ada, bob)

    def conditions(room):
        bot = {"kind": "event_match", "key": "sender", "pattern": "@bot:*"}
        return [
            [{"kind": "event_match", "key": "room_id", "pattern": room}, bot],
            [{"kind": "event_property_is", "key": "room_id", "value": room}],
        ]

    for number, each in enumerate(conditions(old)):
        bob.ok("PUT", f"{RULES}/override/quiet{number}", {"conditions": each, "actions": []})
    bob.ok("PUT", f"{RULES}/room/{old}", {"actions": []})
    new = ada.ok("POST", f"/rooms/{old}/upgrade", {"new_version": "12"})["replacement_room"]
    bob.ok("PUT", f"{RULES}/room/{new}", {"actions": ["notify"]})
    bob.ok("POST", f"/join/{new}", {})
    rules = bob.ok("GET", "/pushrules/")["global"]
    own = [rule["conditions"] for rule in rules["override"] if not rule["default"]]
    assert own == [conditions(room)[number] for number in (1, 0) for room in (old, new)]
    assert {rule["rule_id"]: rule["actions"] for rule in rules["room"]} == {
        old: [],
        new: ["notify"],
    }


def test_nothing_is_copied_until_the_old_room_names_its_successor(cairn):
    ada, bob, stranger = register(cairn), register(cairn), register(cairn)
    old, direct = share_room(ada, bob), f"/user/{bob.user_id}/account_data/m.direct"
    bob.ok("PUT", direct, {ada.user_id: [old]})
    link = {"predecessor": {"room_id": old, "event_id": "$last"}}
    wish = {"preset": "public_chat", "creation_content": link}
    new, false = (each.ok("POST", "/createRoom", wish)["room_id"] for each in (ada, stranger))
    for room in false, new:
        bob.ok("POST", f"/join/{room}", {})
    assert bob.ok("GET", direct) == {ada.user_id: [old]}
    tombstone = {"body": "Moved", "replacement_room": new}
    ada.ok("PUT", f"/rooms/{old}/state/m.room.tombstone", tombstone)
    assert until(lambda: bob.ok("GET", direct) == {ada.user_id: [old, new]})
