"""Members keep their email addresses and their links to single sign-on."""

from tests.accounts.members import Device, eventually, operator
from tests.rigs.members import PASSWORD, Member
from tests.rigs.moving_in import OldServer, both_ways


@both_ways
def test_addresses_and_external_ids_are_copied(world, way):
    synapse = OldServer(world).start()
    ada, bob = Member(synapse, "ada"), Member(synapse, "bob")
    for row in (("email", "ada@a.test"), ("email", "desk@a.test"), ("msisdn", "15550100")):
        synapse.sql("INSERT INTO user_threepids VALUES (%s, %s, %s, 7, 7)", ada.id, *row)
    synapse.copy_so_far(way)
    synapse.sql("DELETE FROM user_threepids WHERE address = 'desk@a.test'")
    synapse.sql("INSERT INTO user_threepids VALUES (%s, 'email', 'desk@a.test', 8, 8)", bob.id)
    synapse.sql("INSERT INTO user_external_ids VALUES ('saml', 'b-1', %s)", bob.id)
    cairn = synapse.move("email", "sso")
    admin = operator(cairn)

    def links(member):
        shown = admin.ok("GET", f"/_synapse/admin/v2/users/{member.id}")
        addresses = [(each["address"], each["added_at"]) for each in shown["threepids"]]
        return addresses + [tuple(each.values()) for each in shown["external_ids"]]

    expected = [("ada@a.test", 7)], [("desk@a.test", 8), ("synapse:saml", "b-1")]
    eventually(lambda: (links(ada), links(bob)) == expected)
    named = {"type": "m.id.thirdparty", "medium": "email", "address": "desk@a.test"}
    assert Device(cairn.client_url).log_in(PASSWORD, identifier=named).user_id == bob.id
