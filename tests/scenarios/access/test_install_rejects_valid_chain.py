"""Expected: `certificate install` accepts a valid chain of an external CA, and peers accept it in
both TLS roles. OpenSSL gets it unchanged. A changed chain is still refused.

The intermediate CA signs with SHA-512 or on P-521, or an extension about policies is critical.
With `--control`, it signs with SHA-384 on P-384, and no such extension is critical.
"""

import socket
import ssl
import tomllib
from datetime import UTC, datetime, timedelta
from pathlib import Path

import pytest
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import CertificatePoliciesOID

from support.api import can_sign
from support.assertions import IS_CONTROL, check_promise
from support.cluster import create_two_signer_cluster
from support.commands import run_command
from support.config import get_config_path
from support.identities import load_tls_context

DEFAULTS = (ec.SECP384R1(), hashes.SHA384(), False)
CHAINS = {
    "p256_sha512": (ec.SECP256R1(), hashes.SHA512(), False),
    "p384_sha512": (ec.SECP384R1(), hashes.SHA512(), False),
    "p521_sha256": (ec.SECP521R1(), hashes.SHA256(), False),
    "p521_sha512": (ec.SECP521R1(), hashes.SHA512(), False),
    "critical_policy": (ec.SECP384R1(), hashes.SHA384(), True),
}
PEM, DER = serialization.Encoding.PEM, serialization.Encoding.DER


def issue_certificate(subject, public_key, issuer, issuer_key, digest, extensions):
    """`extensions` are pairs (value, is_critical)."""
    now = datetime.now(UTC)
    builder = x509.CertificateBuilder(
        x509.Name.from_rfc4514_string(f"CN={issuer}"),
        x509.Name.from_rfc4514_string(f"CN={subject}"),
        public_key,
        x509.random_serial_number(),
        now - timedelta(minutes=1),
        now + timedelta(days=365),
    )
    for value, is_critical in extensions:
        builder = builder.add_extension(value, is_critical)
    return builder.sign(issuer_key, digest)


@pytest.mark.parametrize("feature", CHAINS)
def test_install_rejects_valid_chain(feature: str) -> None:
    curve, digest, is_critical = DEFAULTS if IS_CONTROL else CHAINS[feature]
    policy = x509.PolicyInformation(CertificatePoliciesOID.ANY_POLICY, None)
    policies = (x509.CertificatePolicies([policy]), is_critical)
    constraints = (x509.BasicConstraints(ca=True, path_length=None), True)
    names = (x509.SubjectAlternativeName([x509.DNSName("a.nestsig.internal")]), False)
    root_key, issuer_key = (ec.generate_private_key(key) for key in (ec.SECP384R1(), curve))
    signed_by_root = ("root", root_key, hashes.SHA384())
    root = issue_certificate("root", root_key.public_key(), *signed_by_root, [constraints])

    with create_two_signer_cluster() as cluster:
        [signer] = cluster.find_processes("signer", "a")
        directory = Path(signer["data_dir"])
        key = x509.load_pem_x509_certificate((directory / "tls.crt").read_bytes()).public_key()
        leaf = issue_certificate("a", key, "issuer", issuer_key, digest, [names, policies])
        ca_path, chain_path = (Path(cluster.directory.name, name) for name in ("ca", "chain"))
        ca_path.write_bytes((directory / "ca.crt").read_bytes() + root.public_bytes(PEM))

        def install_chain(leaf_der: bytes, *extensions: tuple) -> tuple[int, str]:
            issuer = issue_certificate(
                "issuer", issuer_key.public_key(), *signed_by_root, [constraints, *extensions]
            )
            leaf_pem = ssl.DER_cert_to_PEM_cert(leaf_der).encode()
            chain_path.write_bytes(leaf_pem + issuer.public_bytes(PEM))
            options = ("--dir", directory, "--ca", ca_path, "--certificate", chain_path)
            return run_command("certificate", "install", *options)

        leaf_der = leaf.public_bytes(DER)
        serial = leaf.serial_number.to_bytes(20)[-8:]
        status, output = install_chain(leaf_der.replace(serial, bytes(8)), policies)
        check_promise(status != 0, "a certificate with a changed serial number is installed")
        status, output = install_chain(leaf_der, policies, (x509.PolicyConstraints(0, None), True))
        check_promise(status != 0, "a critical `policyConstraints` is ignored")
        status, output = install_chain(leaf_der, policies)
        check_promise(status == 0, output)

        # The signer is a TLS server for its parent, and a TLS client for its witness.
        for process in cluster.info["processes"]:
            cluster.kill_process(process)
            (Path(process["data_dir"]) / "ca.crt").write_bytes(ca_path.read_bytes())
        for process in cluster.info["processes"]:
            cluster.restart_process(process)
        check_promise(can_sign(cluster, 20), "the peers refuse the chain")

        context = load_tls_context(Path(cluster.info["client_tls"]["key"]).parent)
        context.load_verify_locations(ca_path)
        context.verify_flags &= ~ssl.VERIFY_X509_STRICT
        host, port = tomllib.loads(get_config_path(signer).read_text())["listen"].split(":")
        with (
            socket.create_connection((host, int(port)), 5) as connection,
            context.wrap_socket(connection, server_hostname="a.nestsig.internal") as stream,
        ):
            check_promise(stream.getpeercert(True) == leaf_der, "the node sends a changed chain")
