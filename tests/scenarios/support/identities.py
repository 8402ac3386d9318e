"""TLS identities that the cluster's CA certifies."""

import json
import shutil
import ssl
import tempfile
from datetime import UTC, datetime, timedelta
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec

from support.assertions import require
from support.config import append_text, get_config_path
from support.processes import reload_process

ALL_CALLS = ["get-key", "sign", "get-session", "counterparty", "erase", "status"]


def issue_certificate(cluster, name, directory, lifetime_s):
    """Replace tls.crt in `directory` with a certificate for its key that expires in
    `lifetime_s`.
    """
    ca_directory = cluster.cluster_file.parent / "ca"
    ca = x509.load_pem_x509_certificate((ca_directory / "ca.crt").read_bytes())
    ca_key, key = (
        serialization.load_pem_private_key(path.read_bytes(), None)
        for path in (ca_directory / "ca.key", directory / "tls.key")
    )
    now = datetime.now(UTC)
    certificate = (
        x509.CertificateBuilder(
            ca.subject,
            x509.Name.from_rfc4514_string(f"CN={name}"),
            key.public_key(),
            x509.random_serial_number(),
            now - timedelta(minutes=1),
            now + timedelta(seconds=lifetime_s),
        )
        .add_extension(
            x509.SubjectAlternativeName([x509.DNSName(f"{name}.nestsig.internal")]), False
        )
        .sign(ca_key, hashes.SHA256())
    )
    (directory / "tls.crt").write_bytes(certificate.public_bytes(serialization.Encoding.PEM))


def create_identity(cluster, name, lifetime_s=3600):
    """Write ca.crt, tls.key and tls.crt for `name` into a new directory, and return that
    directory.
    """
    directory = Path(tempfile.mkdtemp(dir=cluster.directory.name))
    key = ec.generate_private_key(ec.SECP256R1())
    (directory / "tls.key").write_bytes(
        key.private_bytes(
            serialization.Encoding.PEM,
            serialization.PrivateFormat.PKCS8,
            serialization.NoEncryption(),
        )
    )
    (directory / "tls.key").chmod(0o600)
    shutil.copy(cluster.info["client_tls"]["ca"], directory / "ca.crt")
    issue_certificate(cluster, name, directory, lifetime_s)
    return directory


def load_tls_context(directory):
    context = ssl.create_default_context(cafile=directory / "ca.crt")
    context.load_cert_chain(directory / "tls.crt", directory / "tls.key")
    return context


def create_client_tls(cluster, name):
    return load_tls_context(create_identity(cluster, name))


def add_client(cluster, name):
    """Authorize the identity `name` for all calls, and return a cluster file with its
    certificate.
    """
    directory = create_identity(cluster, name)
    for coordinator in cluster.find_processes("coordinator"):
        append_text(
            get_config_path(coordinator),
            f'\n[[clients]]\nname = "{name}"\ncalls = {json.dumps(ALL_CALLS)}\n',
        )
        require(reload_process(coordinator), f"the client {name} is invalid")
    files = {
        "ca": str(directory / "ca.crt"),
        "certificate": str(directory / "tls.crt"),
        "key": str(directory / "tls.key"),
    }
    (directory / "cluster.json").write_text(json.dumps({**cluster.info, "client_tls": files}))
    return directory / "cluster.json"
