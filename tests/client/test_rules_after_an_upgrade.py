from tests.accounts.members import register, share_room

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
