"""The store must refuse a PostgreSQL server's chain that libpq refuses, also if the CA file
includes the intermediate CA.

The cases are an expired root, a revoked intermediate CA, a root whose path length allows no
intermediate CA, and an intermediate CA without `keyCertSign`. With --control the chain is valid,
and both must accept it.
"""

import ipaddress
import shutil
import subprocess
from datetime import UTC, datetime, timedelta
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec

from support.assertions import IS_CONTROL, check_promise, require
from support.commands import run_command
from support.config import get_config_path
from support.postgres import configure_store, start_cluster, start_server

NOW, DAY, PEM = datetime.now(UTC), timedelta(days=1), serialization.Encoding.PEM


def create_certificate(
    name,
    issuer=None,
    is_ca=True,
    path_length=None,
    can_sign_certificates=True,
    expiry=NOW + 90 * DAY,
):
    key, subject = (
        ec.generate_private_key(ec.SECP256R1()),
        x509.Name.from_rfc4514_string(f"CN={name}"),
    )
    issuer_name, issuer_key = (issuer[0].subject, issuer[1]) if issuer else (subject, key)
    builder = x509.CertificateBuilder(
        issuer_name, subject, key.public_key(), x509.random_serial_number(), NOW - 9 * DAY, expiry
    )
    builder = builder.add_extension(x509.BasicConstraints(is_ca, path_length), True)
    builder = builder.add_extension(
        x509.KeyUsage(
            True, False, False, False, False, is_ca and can_sign_certificates, is_ca, False, False
        ),
        True,
    )
    if not is_ca:
        builder = builder.add_extension(
            x509.SubjectAlternativeName([x509.IPAddress(ipaddress.ip_address("127.0.0.1"))]), False
        )
    return builder.sign(issuer_key, hashes.SHA256()), key


def create_revocation_list(issuer, revoked_certificates):
    entries = [
        x509.RevokedCertificateBuilder(certificate.serial_number, NOW - DAY).build()
        for certificate in revoked_certificates
    ]
    builder = x509.CertificateRevocationListBuilder(
        issuer[0].subject, NOW - DAY, NOW + DAY, [], entries
    )
    return (
        builder.add_extension(x509.CRLNumber(1), False)
        .sign(issuer[1], hashes.SHA256())
        .public_bytes(PEM)
    )


def test_intermediate_ca_is_trust_anchor():
    with start_cluster() as (cluster, root, stack):
        [coordinator], mismatches = cluster.find_processes("coordinator"), []
        cluster.kill_process(coordinator)
        for index, case in enumerate(
            ["valid"]
            if IS_CONTROL
            else ["expired root", "revoked intermediate", "path length", "key usage"]
        ):
            root_ca = create_certificate(
                "root",
                path_length=0 if case == "path length" else None,
                expiry=NOW + (-DAY if case == "expired root" else 90 * DAY),
            )
            intermediate = create_certificate(
                "intermediate", root_ca, can_sign_certificates=case != "key usage"
            )
            certificate, key = create_certificate("server", intermediate, is_ca=False)
            files = {
                "ca.crt": root_ca[0].public_bytes(PEM) + intermediate[0].public_bytes(PEM),
                "ca.crl": create_revocation_list(
                    root_ca, [intermediate[0]] * (case == "revoked intermediate")
                )
                + create_revocation_list(intermediate, []),
                "server.crt": certificate.public_bytes(PEM) + intermediate[0].public_bytes(PEM),
                "server.key": key.private_bytes(
                    PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
                ),
            }
            for name, content in files.items():
                (root / name).write_bytes(content)
                (root / name).chmod(0o600)
                shutil.chown(root / name, "postgres")
            port, _ = start_server(
                cluster,
                stack,
                root / f"server-{index}",
                settings=f"ssl = on\nssl_cert_file = '{root}/server.crt'\n"
                f"ssl_key_file = '{root}/server.key'",
            )
            configure_store(
                coordinator,
                [port],
                query=f"?sslmode=verify-full&sslrootcert={root}/ca.crt&sslcrl={root}/ca.crl",
            )
            url = (Path(coordinator["data_dir"]) / "postgres.url").read_text()
            libpq = subprocess.run(
                ["psql", "-XAt", url, "-c", "SELECT 1"], capture_output=True, text=True
            )
            exit_code, output = run_command(
                "store", "init", "--config", get_config_path(coordinator)
            )
            print(f"{case}: libpq: {libpq.stderr.strip()[-40:] or 'accepted'}; store: {output}")
            require((libpq.returncode == 0) == IS_CONTROL, "unexpected result of psql")
            mismatches += [case] * ((exit_code == 0) != (libpq.returncode == 0))
        check_promise(not mismatches, f"the store differs from libpq in: {mismatches}")
