"""Synapse stores some push rules that Cairn would refuse. They match nothing, and stop nothing."""

from tests.move.moving_rig import tracebacks
from tests.rigs.members import Member, section
from tests.rigs.moving_in import OldServer

RULES = [
    {"conditions": ["kind"], "actions": []},
    {"conditions": [["kind"]], "actions": []},
    {"conditions": {"kind": 1}, "actions": []},
    {"conditions": [], "actions": ["notify", {"set_tweak": ["sound"]}]},
]


def test_their_owners_still_sync_and_add_rules(world):
    ada = Member(synapse := OldServer(world).start(), "ada")
    room, owners = ada.room(), [Member(synapse, f"odd{n}") for n in range(len(RULES))]
    for owner, rule in zip(owners, RULES, strict=True):
        owner.join(room)
        owner.ok("PUT", "/pushrules/global/override/odd", rule)
    cairn = synapse.move()
    ada.say(room)
    for owner in owners:
        shown = section(owner.sync(), "join", room)
        assert shown and shown["unread_notifications"]["notification_count"] == 1
        rule = {"pattern": "z", "actions": []}
        assert owner.ask("PUT", "/pushrules/global/content/z", rule)[0] == 200
    assert not tracebacks(cairn)
