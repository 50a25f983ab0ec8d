"""Accounts for real clients to sign in to."""

from sim.target import Target
from tests.client.readers import Member

PASSWORD = "a long enough password"


async def register(server, name):
    """Leaves the account with no device, since one without keys would be asked for them."""
    member = await Member(Target.of(server)).register(name, PASSWORD)
    await member.call("POST", "logout", body={})
    member.close()
    return member.user_id
