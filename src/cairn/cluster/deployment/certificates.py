"""The cluster's certificate authority, and the mutual TLS that its processes speak.

At first every machine has the authority's key. At each removal, every machine that stays draws a
key of its own, and the roster comes to list only those. A new key is signed by the machine's last,
so it is accepted both before and after that moment.

Each process issues its own certificate from its machine's newest key, with dates that are wide
enough for any clock.
"""

import contextlib
import hmac
import ipaddress
import secrets
import ssl
from dataclasses import dataclass
from datetime import UTC, datetime
from pathlib import Path
from typing import NamedTuple

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from cairn.cluster.deployment.home import Home, SetupError, write_whole
from cairn.cluster.roster import Roster, Trust
from cairn.storage.files import memory_file

MEMBER_NAME = "member.cairn.invalid"
"""A name in every member's certificate."""

_AUTHORITY_FILE = "authority.pem"
_REPLACES = b"This authority replaces an earlier one.\n"
"""A first line of that file, so that no machine can have the one without the other."""
_FIRST_DAY, _LAST_DAY = datetime(2000, 1, 1, tzinfo=UTC), datetime(2200, 1, 1, tzinfo=UTC)
_PEM, _DER = serialization.Encoding.PEM, serialization.Encoding.DER
_LONGEST_CHAIN = 16
"""A node that has missed more removals recognises the others only by their endorsements."""
_BEFORE_ANY_REMOVAL = Roster(0, [])


@dataclass(frozen=True, slots=True)
class Credentials:
    """PEM contents."""

    authority: bytes
    certificate: bytes
    key: bytes
    server_name: str = MEMBER_NAME

    def context(self, *, is_server: bool, checks_host: bool = False) -> ssl.SSLContext:
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER if is_server else ssl.PROTOCOL_TLS_CLIENT)
        context.minimum_version = ssl.TLSVersion.TLSv1_3
        context.check_hostname = checks_host
        context.verify_mode = ssl.CERT_REQUIRED
        context.load_verify_locations(cadata=self.authority.decode())
        # `ssl` loads keys only from files, so give it one that is not on any disk.
        with memory_file(self.certificate + self.key) as file:
            context.load_cert_chain(f"/proc/self/fd/{file.fileno()}")
        return context


class KeyNames(NamedTuple):
    trusted: str
    newest: str
    """Of this machine's keys. It may be one that is not listed yet."""


def create_authority(home: Home, cluster_id: str, *, is_first: bool = True) -> None:
    key = ec.generate_private_key(ec.SECP256R1())
    certificate = _root(_authority_name(cluster_id), key).public_bytes(_PEM)
    heading = b"" if is_first else _REPLACES
    write_whole(home.secrets / _AUTHORITY_FILE, heading + certificate + _key_bytes(key))


def replacement_mark(home: Home) -> bytes:
    """Empty until the cluster's secrets are replaced, and then different after each time."""
    pem = (home.secrets / _AUTHORITY_FILE).read_bytes()
    if _REPLACES.strip() not in pem:
        return b""
    return x509.load_pem_x509_certificate(pem).fingerprint(hashes.SHA256())


def check_authority(home: Home, cluster_id: str) -> None:
    advice = "Copy secrets/ and cluster.json together, from another node of this cluster."
    try:
        found = _authority(home)
    except (FileNotFoundError, ValueError) as error:
        raise SetupError(f"{home.secrets} has no usable {_AUTHORITY_FILE}. {advice}") from error
    if found.subject != _authority_name(cluster_id):
        raise SetupError(f"{home.secrets} is not from the cluster of {home.charter_file}. {advice}")
    if not has_key(home, key_names(home, home.read_charter().roster).trusted):
        raise SetupError(f"{home.secrets} is from before a node was removed. {advice}")


def new_trust(home: Home) -> Trust:
    return Trust(f"{_first_name(home)}-{secrets.token_hex(6)}")


def is_in_force(home: Home, trust: Trust) -> bool:
    """`cairn key replace-secrets` cannot change the roster, as the log is stopped."""
    return trust.name.startswith(_first_name(home))


def has_key(home: Home, name: str) -> bool:
    return _key_file(home, name).exists()


def key_names(home: Home, roster: Roster) -> KeyNames:
    trust, coming = roster.trust, roster.revocation.trust if roster.revocation else None
    trusted = trust.name if trust and is_in_force(home, trust) else _first_name(home)
    if coming and is_in_force(home, coming) and has_key(home, coming.name):
        return KeyNames(trusted, coming.name)
    return KeyNames(trusted, trusted if has_key(home, trusted) else _first_name(home))


def draw_key(home: Home, roster: Roster, coming: Trust) -> bytes:
    """This machine's certificate for that list. `BlockingIOError` means "try again"."""
    with home.lock():
        if not has_key(home, coming.name):
            install_key(home, coming, next_key(home, roster))
    (own, *_), key = _read_key(home, coming.name)
    return _root(own.subject, key).public_bytes(_DER)


def next_key(home: Home, roster: Roster) -> bytes:
    """The contents of a new key's file."""
    (last, *earlier), signer = _read_key(home, key_names(home, roster).trusted)
    key = ec.generate_private_key(ec.SECP256R1())
    name = _name(_part(last.subject, NameOID.COMMON_NAME), secrets.token_hex(8))
    own = _signer_builder(name, last.subject, key).sign(signer, hashes.SHA256())
    return _chain_bytes([own, last, *earlier][:_LONGEST_CHAIN]) + _key_bytes(key)


def install_key(home: Home, trust: Trust, pem: bytes) -> None:
    write_whole(_key_file(home, trust.name), pem)


def keep_listed_key(home: Home, roster: Roster) -> None:
    """A list that was drawn again has the key which a command drew for the one before it."""
    if (trust := roster.trust) and not has_key(home, trust.name):
        for path in home.secrets.glob("machine-*.pem"):
            with contextlib.suppress(OSError, ValueError):
                if lists_key(trust, pem := path.read_bytes()):
                    install_key(home, trust, pem)


def public_half(pem: bytes) -> bytes:
    """As a `Trust` lists it. Raises `ValueError` if the key is damaged."""
    return _root(x509.load_pem_x509_certificate(pem).subject, _parse_key(pem)).public_bytes(_DER)


def lists_key(trust: Trust, pem: bytes) -> bool:
    own = x509.load_pem_x509_certificate(pem).public_key()
    return any(x509.load_der_x509_certificate(c).public_key() == own for c in trust.certificates)


def lists_machine(home: Home, trust: Trust) -> bool:
    return has_key(home, trust.name) and lists_key(trust, _key_file(home, trust.name).read_bytes())


def lineage(home: Home) -> bytes:
    """The certificates of all this machine's keys, for one who has missed several removals."""
    chains = []
    for path in sorted(home.secrets.glob("machine-*.pem")):
        with contextlib.suppress(ValueError):  # A damaged file of a former key stops nothing else.
            chains += x509.load_pem_x509_certificates(path.read_bytes())[:1]
    return _chain_bytes(chains)


def derive_secret(home: Home, trust: Trust) -> str:
    """A secret that only this machine can make, and the same each time."""
    return hmac.new(_key_bytes(_read_key(home, trust.name)[1]), b"admin", "sha256").hexdigest()


def issue(
    home: Home,
    *hosts: str,
    roster: Roster = _BEFORE_ANY_REMOVAL,
    own_key: bytes = b"",
    machine_key: bytes = b"",
) -> Credentials:
    names = key_names(home, roster)
    chain, signer = _parse_key_file(machine_key) if machine_key else _read_key(home, names.newest)
    key = _parse_key(own_key) if own_key else ec.generate_private_key(ec.SECP256R1())
    uses = [ExtendedKeyUsageOID.SERVER_AUTH, ExtendedKeyUsageOID.CLIENT_AUTH]
    builder = _builder(_name(MEMBER_NAME, names.trusted), chain[0].subject, key)
    builder = builder.add_extension(_alternative_names(MEMBER_NAME, *hosts), critical=False)
    builder = builder.add_extension(x509.ExtendedKeyUsage(uses), critical=False)
    own = builder.sign(signer, hashes.SHA256())
    if roster.trust and roster.trust.name == names.trusted:
        roots = [x509.load_der_x509_certificate(each) for each in roster.trust.certificates]
    else:
        # Made anew, as that of an earlier release allows no key between itself and a process.
        (authority,), authority_key = _read_key(home, names.trusted)
        roots = [_root(authority.subject, authority_key)]
    trusted = b"".join(root.public_bytes(_PEM) for root in roots)
    return Credentials(trusted, _chain_bytes([own, *chain]), _key_bytes(key))


def trust_shown_by(certificate: bytes, home: Home, host: str) -> str | None:
    """The name of the keys that a process trusts, if it claims to be this cluster's at `host`."""
    try:
        shown = x509.load_der_x509_certificate(certificate)
        hosts = shown.extensions.get_extension_for_class(x509.SubjectAlternativeName).value
    except (ValueError, x509.ExtensionNotFound):
        return None
    is_ours = set(_authority(home).subject) <= set(shown.issuer)
    if is_ours and set(_alternative_names(host)) <= set(hosts):
        return _part(shown.subject, NameOID.ORGANIZATIONAL_UNIT_NAME)
    return None


def self_signed(*hosts: str) -> bytes:
    """A certificate and its key for the public port. It gives no access to the cluster."""
    key = ec.generate_private_key(ec.SECP256R1())
    name = _name("Cairn self-signed")
    builder = _builder(name, name, key).add_extension(_alternative_names(*hosts), critical=False)
    return builder.sign(key, hashes.SHA256()).public_bytes(_PEM) + _key_bytes(key)


def _authority(home: Home) -> x509.Certificate:
    return x509.load_pem_x509_certificate((home.secrets / _AUTHORITY_FILE).read_bytes())


def _first_name(home: Home) -> str:
    return _authority(home).fingerprint(hashes.SHA256())[:6].hex()


def _key_file(home: Home, name: str) -> Path:
    return home.secrets / (_AUTHORITY_FILE if name == _first_name(home) else f"machine-{name}.pem")


def _read_key(home: Home, name: str) -> tuple[list[x509.Certificate], ec.EllipticCurvePrivateKey]:
    path = _key_file(home, name)
    try:
        return _parse_key_file(path.read_bytes())
    except ValueError as error:
        raise SetupError(f"{path} is damaged. Copy it from another node.") from error


def _parse_key_file(pem: bytes) -> tuple[list[x509.Certificate], ec.EllipticCurvePrivateKey]:
    return x509.load_pem_x509_certificates(pem), _parse_key(pem)


def _parse_key(pem: bytes) -> ec.EllipticCurvePrivateKey:
    key = serialization.load_pem_private_key(pem, None)
    if not isinstance(key, ec.EllipticCurvePrivateKey):
        raise ValueError("The key is of the wrong kind")
    return key


def _chain_bytes(chain: list[x509.Certificate]) -> bytes:
    return b"".join(each.public_bytes(_PEM) for each in chain if each.subject != each.issuer)


def _root(name: x509.Name, key: ec.EllipticCurvePrivateKey) -> x509.Certificate:
    return _signer_builder(name, name, key).sign(key, hashes.SHA256())


def _signer_builder(
    subject: x509.Name, issuer: x509.Name, key: ec.EllipticCurvePrivateKey
) -> x509.CertificateBuilder:
    may_sign = x509.BasicConstraints(True, None)
    return _builder(subject, issuer, key).add_extension(may_sign, critical=True)


def _builder(
    subject: x509.Name, issuer: x509.Name, key: ec.EllipticCurvePrivateKey
) -> x509.CertificateBuilder:
    serial = x509.random_serial_number()
    return x509.CertificateBuilder(issuer, subject, key.public_key(), serial, _FIRST_DAY, _LAST_DAY)


def _authority_name(cluster_id: str) -> x509.Name:
    return _name(f"Cairn cluster {cluster_id}")


def _name(text: str, unit: str = "") -> x509.Name:
    parts = {NameOID.COMMON_NAME: text, NameOID.ORGANIZATIONAL_UNIT_NAME: unit}
    return x509.Name([x509.NameAttribute(kind, value) for kind, value in parts.items() if value])


def _part(name: x509.Name, kind: x509.ObjectIdentifier) -> str:
    return "".join(str(each.value) for each in name.get_attributes_for_oid(kind))


def _alternative_names(*hosts: str) -> x509.SubjectAlternativeName:
    def general_name(host: str) -> x509.GeneralName:
        try:
            return x509.IPAddress(ipaddress.ip_address(host.strip("[]")))
        except ValueError:
            return x509.DNSName(host)

    return x509.SubjectAlternativeName([general_name(host) for host in dict.fromkeys(hosts)])


def _key_bytes(key: ec.EllipticCurvePrivateKey) -> bytes:
    return key.private_bytes(_PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption())
