"""Members keep their email addresses and their links to single sign-on."""

from functools import partial
from types import SimpleNamespace

from cairn.importing.synapse.config import SynapseConfig
from cairn.importing.synapse.identities import openid_providers
from tests.accounts.members import Device, operator
from tests.rigs.members import PASSWORD, Member
from tests.rigs.moving_in import OldServer, both_ways
from tests.signon.provider import Provider, sign_on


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
    assert (links(ada), links(bob)) == expected
    named = {"type": "m.id.thirdparty", "medium": "email", "address": "desk@a.test"}
    assert Device(cairn.client_url).log_in(PASSWORD, identifier=named).user_id == bob.id


def test_a_member_signs_in_through_the_same_provider_after_the_move(world):
    with Provider() as provider:
        theirs = {
            "idp_id": "staff",
            "idp_name": "Staff",
            "client_id": "synapse",
            "client_secret": "secret",
        }
        theirs |= {"issuer": provider.settings["oidc.issuer"] + "/", "skip_verification": True}
        synapse = OldServer(world, oidc_providers=[theirs]).start()
        ada = Member(synapse, "ada")
        synapse.sql("INSERT INTO user_external_ids VALUES ('oidc-staff', 'a-1', %s)", ada.id)
        cairn = synapse.move(settings=provider.settings)
        assert sign_on(cairn.client_url, "a-1").user_id == ada.id


def test_ids_from_another_claim_are_not_taken_for_subjects():
    by_mail = {"idp_id": "b", "user_mapping_provider": {"config": {"subject_claim": "email"}}}
    config = SimpleNamespace(settings={"oidc_providers": [by_mail, {"idp_id": "a"}]})
    config.setting = partial(SynapseConfig.setting, config)
    assert list(openid_providers(config)) == ["oidc-a"]
