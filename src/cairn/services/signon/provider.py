"""Asking an OpenID Connect provider who a browser's user is, by the authorization code flow."""

import logging
from collections.abc import Awaitable, Callable, Mapping
from contextlib import suppress
from typing import Annotated, Any, TypeVar

import msgspec
from authlib.common.errors import AuthlibBaseError
from authlib.oauth2.auth import ClientAuth
from authlib.oauth2.rfc6749.parameters import prepare_grant_uri, prepare_token_request
from authlib.oauth2.rfc7636 import create_s256_code_challenge
from authlib.oidc.core import CodeIDToken
from joserfc import jwt
from joserfc.errors import JoseError
from joserfc.jwk import KeySet
from joserfc.jws import JWSRegistry

from cairn.cluster.front import Front
from cairn.federation.errors import Unreachable
from cairn.federation.outside import web_within
from cairn.protocol.errors import MatrixError, forbidden
from cairn.runtime.clock import monotonic_s, wall_s
from cairn.services.signon.settings import PAGES, OidcSettings, public_url

logger = logging.getLogger(__name__)

T = TypeVar("T")

CALLBACK_PATH = PAGES + "/oidc/callback"
ALGORITHMS = [family + bits for family in ("RS", "PS", "ES") for bits in ("256", "384", "512")]
ALGORITHMS += ["EdDSA", "Ed25519"]
METADATA_LIFETIME_S, TIMEOUT_S, CLOCK_LEEWAY_S = 300, 10.0, 120

# RFC 7515, section 4: unknown header fields are ignored. A header may hold certificates.
_REGISTRY = JWSRegistry(algorithms=ALGORITHMS, strict_check_header=False)
_REGISTRY.max_header_length = 64 << 10

_Url = Annotated[str, msgspec.Meta(pattern=r"^https?://[!-~]+\Z")]


class _Metadata(msgspec.Struct):
    issuer: str
    authorization_endpoint: _Url
    token_endpoint: _Url
    jwks_uri: _Url
    userinfo_endpoint: _Url | None = None
    token_endpoint_auth_methods_supported: tuple[str, ...] = ("client_secret_basic",)


class _Tokens(msgspec.Struct):
    id_token: str
    access_token: str


class _Keys(msgspec.Struct):
    keys: list[dict[str, Any]]


class Person(msgspec.Struct):
    """The provider's claims about whoever signed in."""

    sub: Annotated[str, msgspec.Meta(min_length=1, max_length=255)]
    preferred_username: str | None = None
    name: str | None = None


class Provider:
    def __init__(self, front: Front) -> None:
        self._settings = front.settings.of(OidcSettings)
        self._callback = public_url(front.settings, CALLBACK_PATH)
        self._web = web_within(front, self._settings.allow_networks, "oidc.allow_networks")
        self._cached: tuple[_Metadata, float] | None = None

    async def sign_in_url(self, state: str, nonce: str, verifier: str, is_fresh: bool) -> str:
        """With `is_fresh`, the provider is asked not to rely on a session that it has."""
        return prepare_grant_uri(
            (await self._metadata()).authorization_endpoint,
            self._settings.client_id,
            "code",
            self._callback,
            "openid profile",
            state,
            nonce=nonce,
            code_challenge=create_s256_code_challenge(verifier),
            code_challenge_method="S256",
            prompt="login" if is_fresh else None,
            max_age="0" if is_fresh else None,  # It obliges the provider to give `auth_time`.
        )

    async def identify(
        self,
        code: str,
        nonce: str,
        verifier: str,
        since_s: int | None,
        is_linked: Callable[[Person], Awaitable[object]],
    ) -> Person:
        """With `since_s`, they must have proved who they are since then.

        Only a new account needs a name, so the userinfo is not asked about one that `is_linked`.
        """
        metadata = await self._metadata()
        # Fetched each time, so that a key counts from its publication until its withdrawal.
        keys = await self._ask(_Keys, metadata.jwks_uri)
        tokens = await self._exchange(metadata, code, verifier)
        person = self._verified(metadata, keys, tokens, nonce, since_s)
        if metadata.userinfo_endpoint and not (
            person.preferred_username or await is_linked(person)
        ):
            bearer = {"Authorization": f"Bearer {tokens.access_token}"}
            details = await self._ask(Person, metadata.userinfo_endpoint, bearer)
            if details.sub != person.sub:
                raise _failure("Its userinfo is about another subject")
            person = details
        return Person(
            person.sub, (person.preferred_username or "")[:255], (person.name or "")[:255]
        )

    async def _metadata(self) -> _Metadata:
        if self._cached is None or monotonic_s() > self._cached[1]:
            issuer = self._settings.bare_issuer()
            metadata = await self._ask(_Metadata, f"{issuer}/.well-known/openid-configuration")
            if metadata.issuer.rstrip("/") != issuer:
                raise _failure(f"It calls itself {metadata.issuer!r}, unlike oidc.issuer")
            self._cached = metadata, monotonic_s() + METADATA_LIFETIME_S
        return self._cached[0]

    async def _exchange(self, metadata: _Metadata, code: str, verifier: str) -> _Tokens:
        settings, method = self._settings, "client_secret_basic"
        if not settings.client_secret:
            method = "none"
        elif method not in metadata.token_endpoint_auth_methods_supported:
            method = "client_secret_post"
        form = prepare_token_request(
            "authorization_code", redirect_uri=self._callback, code=code, code_verifier=verifier
        )
        content_type = {"Content-Type": "application/x-www-form-urlencoded"}
        auth = ClientAuth(settings.client_id, settings.client_secret, method)
        url, headers, form = auth.prepare("POST", metadata.token_endpoint, content_type, form)
        return await self._ask(_Tokens, url, headers, form.encode())

    def _verified(
        self,
        metadata: _Metadata,
        keys: _Keys,
        tokens: _Tokens,
        nonce: str,
        since_s: int | None = None,
    ) -> Person:
        client_id = self._settings.client_id
        try:
            token = jwt.decode(tokens.id_token, _usable(keys), registry=_REGISTRY)
            CodeIDToken(
                token.claims,
                token.header,
                {"iss": {"essential": True, "value": metadata.issuer}},
                {"nonce": nonce, "client_id": client_id, "access_token": tokens.access_token},
            ).validate(int(wall_s()), CLOCK_LEEWAY_S)
            if since_s is not None and not is_recent(token.claims.get("auth_time"), since_s):
                raise forbidden(
                    "The identity provider did not say that you signed in just now. "
                    "If it never does, use a password: an admin can give you one"
                )
            return msgspec.convert(token.claims, Person)
        except (JoseError, AuthlibBaseError, ValueError, msgspec.ValidationError) as error:
            raise _failure(f"Its ID token is not valid: {error!r}") from None

    async def _ask(
        self, kind: type[T], url: str, headers: Mapping[str, str] = {}, body: bytes | None = None
    ) -> T:
        method, headers = "POST" if body else "GET", {"Accept": "application/json", **headers}
        try:
            answer = await self._web.fetch(method, url, body, headers=headers, timeout_s=TIMEOUT_S)
            if answer.status == 200:
                return msgspec.json.decode(answer.body, type=kind)
        except (Unreachable, msgspec.DecodeError) as error:
            raise _failure(f"{url}: {error}") from None
        if answer.status == 400 and b'"invalid_grant"' in answer.body:
            raise stale_sign_in()
        raise _failure(f"{url} answered {answer.status}: {answer.body[:200]!r}")


def is_recent(auth_time: object, since_s: int) -> bool:
    """The request for a new sign-in passes through the browser, whose user can take it out."""
    return isinstance(auth_time, int | float) and auth_time >= since_s - CLOCK_LEEWAY_S


def _usable(published: _Keys) -> KeySet:
    """RFC 7517, section 5: a key of a kind that is not supported is ignored."""
    keys = []
    for key in published.keys:
        with suppress(JoseError, KeyError, ValueError):
            keys += KeySet.import_key_set({"keys": [key]}).keys
    return KeySet(keys)


def stale_sign_in() -> MatrixError:
    reason = "This sign-in has been used, has expired, or began in another browser. Start again"
    return MatrixError(400, "M_UNKNOWN", reason)


def _failure(cause: str) -> MatrixError:
    logger.warning("The identity provider failed. %s", cause)
    reason = "The identity provider gave no usable answer. Try again later, or tell an admin"
    return MatrixError(502, "M_UNKNOWN", reason)
