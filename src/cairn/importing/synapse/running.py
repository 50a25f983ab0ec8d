"""What must hold of a Synapse that is to be copied while it serves."""

import aiohttp
from yarl import URL

from cairn.cluster.deployment.home import SetupError
from cairn.importing.synapse.config import SynapseConfig
from cairn.importing.synapse.database import Database
from cairn.protocol.canonical import decode_object
from cairn.protocol.errors import MatrixError
from cairn.protocol.signing import signatures_by, signed_bytes, verify_signature

ANSWER_TIMEOUT_S = 10.0


async def require_synapse_at(url: str, config: SynapseConfig) -> None:
    """Members' tokens will be sent there, so it must prove that it has the server's key."""
    timeout, key = aiohttp.ClientTimeout(ANSWER_TIMEOUT_S), config.key
    try:
        if (parsed := URL(url)).scheme not in ("http", "https") or parsed != parsed.origin():
            raise ValueError("give only http:// or https://, a host and a port")
        async with aiohttp.ClientSession(url, timeout=timeout, raise_for_status=True) as session:
            await (await session.get("/_matrix/client/versions", allow_redirects=False)).read()
            reply = await session.get("/_matrix/key/v2/server", allow_redirects=False)
            document = decode_object(await reply.read())
    except (aiohttp.ClientError, TimeoutError, ValueError, MatrixError) as error:
        raise SetupError(
            f"Synapse does not answer at {url}: {str(error) or 'it took too long'}. "
            "--synapse-url must lead to both its client and its federation resources."
        ) from error
    signature = signatures_by(document, config.server_name).get(key.key_id)
    if not verify_signature(key.public_key, signed_bytes(document), signature):
        raise SetupError(f"The server at {url} does not have the key of {config.server_name}.")


async def require_durable_commits(database: Database, config: SynapseConfig) -> None:
    is_off = await database.value("SHOW synchronous_commit") == "off"
    if is_off or config.setting("database", "synchronous_commit") is False:
        raise SetupError(
            "synchronous_commit is off, so a crash of PostgreSQL could take back what was copied. "
            "Turn it on for the move, or stop Synapse and leave out --synapse-url."
        )
