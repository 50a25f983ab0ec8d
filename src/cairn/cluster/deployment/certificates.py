"""The cluster's certificate authority, and the mutual TLS that its processes speak.

Holding a certificate of this authority is what makes a process a member. Each process issues its
own when it starts, so there is nothing to renew, and the dates are wide enough for any clock.
"""

import ipaddress
import ssl
from dataclasses import dataclass
from datetime import UTC, datetime

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from cairn.cluster.deployment.home import Home, SetupError, write_whole
from cairn.storage.files import memory_file

MEMBER_NAME = "member.cairn.invalid"
"""A name in every member's certificate."""

_AUTHORITY_FILE = "authority.pem"
_REPLACES = b"This authority replaces an earlier one.\n"
"""A first line of that file, so that no machine can have the one without the other."""
_FIRST_DAY, _LAST_DAY = datetime(2000, 1, 1, tzinfo=UTC), datetime(2200, 1, 1, tzinfo=UTC)
_PEM = serialization.Encoding.PEM


@dataclass(frozen=True, slots=True)
class Credentials:
    """PEM contents."""

    authority: bytes
    certificate: bytes
    key: bytes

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


def create_authority(home: Home, cluster_id: str, *, is_first: bool = True) -> None:
    key = ec.generate_private_key(ec.SECP256R1())
    name = _authority_name(cluster_id)
    builder = _builder(name, name, key).add_extension(x509.BasicConstraints(True, 0), critical=True)
    certificate = builder.sign(key, hashes.SHA256()).public_bytes(_PEM)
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
        found = x509.load_pem_x509_certificate((home.secrets / _AUTHORITY_FILE).read_bytes())
    except (FileNotFoundError, ValueError) as error:
        raise SetupError(f"{home.secrets} has no usable {_AUTHORITY_FILE}. {advice}") from error
    if found.subject != _authority_name(cluster_id):
        raise SetupError(f"{home.secrets} is not from the cluster of {home.charter_file}. {advice}")


def issue(home: Home, *hosts: str) -> Credentials:
    pem = (home.secrets / _AUTHORITY_FILE).read_bytes()
    authority = x509.load_pem_x509_certificate(pem)
    signer = serialization.load_pem_private_key(pem, None)
    if not isinstance(signer, ec.EllipticCurvePrivateKey):
        raise ValueError("The cluster's authority has a key of the wrong kind")
    key = ec.generate_private_key(ec.SECP256R1())
    uses = [ExtendedKeyUsageOID.SERVER_AUTH, ExtendedKeyUsageOID.CLIENT_AUTH]
    builder = _builder(_name(MEMBER_NAME), authority.subject, key)
    builder = builder.add_extension(_alternative_names(MEMBER_NAME, *hosts), critical=False)
    builder = builder.add_extension(x509.ExtendedKeyUsage(uses), critical=False)
    certificate = builder.sign(signer, hashes.SHA256())
    return Credentials(
        authority.public_bytes(_PEM), certificate.public_bytes(_PEM), _key_bytes(key)
    )


def self_signed(*hosts: str) -> bytes:
    """A certificate and its key for the public port. It gives no access to the cluster."""
    key = ec.generate_private_key(ec.SECP256R1())
    name = _name("Cairn self-signed")
    builder = _builder(name, name, key).add_extension(_alternative_names(*hosts), critical=False)
    return builder.sign(key, hashes.SHA256()).public_bytes(_PEM) + _key_bytes(key)


def _builder(
    subject: x509.Name, issuer: x509.Name, key: ec.EllipticCurvePrivateKey
) -> x509.CertificateBuilder:
    serial = x509.random_serial_number()
    return x509.CertificateBuilder(issuer, subject, key.public_key(), serial, _FIRST_DAY, _LAST_DAY)


def _authority_name(cluster_id: str) -> x509.Name:
    return _name(f"Cairn cluster {cluster_id}")


def _name(text: str) -> x509.Name:
    return x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, text)])


def _alternative_names(*hosts: str) -> x509.SubjectAlternativeName:
    def general_name(host: str) -> x509.GeneralName:
        try:
            return x509.IPAddress(ipaddress.ip_address(host.strip("[]")))
        except ValueError:
            return x509.DNSName(host)

    return x509.SubjectAlternativeName([general_name(host) for host in dict.fromkeys(hosts)])


def _key_bytes(key: ec.EllipticCurvePrivateKey) -> bytes:
    return key.private_bytes(_PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption())
