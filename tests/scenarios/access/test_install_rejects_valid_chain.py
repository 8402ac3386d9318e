"""Expected: `certificate install` accepts a valid chain of an external CA.

The P-384 intermediate CA signs with SHA-512, or marks `certificatePolicies` as critical.
With `--control`, it signs with SHA-384, and the extension is not critical.
"""

import tempfile
from datetime import UTC, datetime, timedelta
from pathlib import Path

import pytest
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import CertificatePoliciesOID

from support.assertions import IS_CONTROL, check_promise, known_issue, require
from support.commands import run_command, run_setup_command

EXPECTED_ERRORS = {"sha512": "SHA-256 or SHA-384", "critical_policy": "unsupported critical"}


def issue_pem(subject, public_key, issuer, issuer_key, digest, extensions):
    """Return a PEM certificate with `extensions`, which are pairs (value, is_critical)."""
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
    return builder.sign(issuer_key, digest).public_bytes(serialization.Encoding.PEM)


@known_issue
@pytest.mark.parametrize("feature", EXPECTED_ERRORS)
def test_install_rejects_valid_chain(feature: str) -> None:
    digest = hashes.SHA512() if feature == "sha512" and not IS_CONTROL else hashes.SHA384()
    policy = x509.PolicyInformation(CertificatePoliciesOID.ANY_POLICY, None)
    policies = (x509.CertificatePolicies([policy]), feature == "critical_policy" and not IS_CONTROL)
    constraints = (x509.BasicConstraints(ca=True, path_length=None), True)
    names = (x509.SubjectAlternativeName([x509.DNSName("witness.nestsig.internal")]), False)
    root_key, issuer_key = (ec.generate_private_key(ec.SECP384R1()) for _ in range(2))

    with tempfile.TemporaryDirectory() as directory:
        node, ca_path, chain_path = (Path(directory, name) for name in ("node", "ca", "chain"))
        options = ("--name", "witness", "--address", "127.0.0.1:7100", "--signer", "a")
        run_setup_command("init", "witness", "--dir", node, *options)
        node_key = x509.load_pem_x509_csr((node / "tls.csr").read_bytes()).public_key()
        signed_by_root = ("root", root_key, hashes.SHA384())
        ca_path.write_bytes(
            issue_pem("root", root_key.public_key(), *signed_by_root, [constraints])
        )
        chain_path.write_bytes(
            issue_pem("witness", node_key, "issuer", issuer_key, digest, [names])
            + issue_pem("issuer", issuer_key.public_key(), *signed_by_root, [constraints, policies])
        )
        status, output = run_command(
            "certificate", "install", "--dir", node, "--ca", ca_path, "--certificate", chain_path
        )
    require(status == 0 or EXPECTED_ERRORS[feature] in output, f"unexpected error: {output}")
    check_promise(status == 0, output)
