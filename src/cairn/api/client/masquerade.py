"""Requests that carry a bridge's token, with which it acts as any of its users."""

import ipaddress

from cairn.accounts.bridges import Bridge
from cairn.accounts.users import account_locked, account_suspended
from cairn.api.http import Request
from cairn.protocol.errors import forbidden
from cairn.runtime.parties import act_for
from cairn.services.accounts.authenticator import Requester, not_an_admin, unknown_token
from cairn.services.accounts.limits import lift_limits
from cairn.services.accounts.tokens import hash_token, user_named_in
from cairn.services.bridges.front.registry import bridges_of
from cairn.services.bridges.shard.puppets import assume


async def bridge_with(request: Request, token: str | None) -> Bridge | None:
    if not token or user_named_in(token, request.front.server_name):
        return None
    bridge = (await bridges_of(request.front)).by_token.get(hash_token(token))
    if bridge and (networks := bridge.registration.networks):
        address = ipaddress.ip_address(request.peer_address())
        address = getattr(address, "ipv4_mapped", None) or address
        if not any(address in ipaddress.ip_network(each) for each in networks):
            raise forbidden("This address is not in the bridge's ip_range_whitelist")
    return bridge


async def masquerade(
    request: Request,
    token: str,
    bridge: Bridge,
    as_admin: bool,
    even_locked: bool,
    reaches_others: bool,
) -> Requester:
    device_id = request.param("device_id") or request.param("org.matrix.msc3202.device_id")
    who = Requester(request.param("user_id") or bridge.bot, device_id or "", bridge=bridge)

    async def check() -> None:
        if await bridge_with(request, token) is None:
            raise unknown_token()
        puppet = await request.front.cluster.call(assume, who.user_id, bridge.id, who.device_id)
        who.is_admin, who.incarnation = puppet.is_admin, puppet.incarnation
        who.is_suspended, who.is_locked = puppet.sanctions.is_suspended, puppet.sanctions.is_locked
        if who.is_locked and not even_locked:
            raise account_locked()
        if reaches_others and who.is_suspended:
            raise account_suspended()
        if as_admin and not who.is_admin:
            raise not_an_admin()

    await check()
    request.sender = request.proven_sender = who.user_id
    act_for(request.sender)
    request.recheck = check
    if who.user_id == bridge.bot or not bridge.registration.is_rate_limited:
        lift_limits()
    return who
