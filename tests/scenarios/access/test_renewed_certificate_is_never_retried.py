"""A node loads changed TLS files without a signal within 3 s (docs/operations.md, Certificates). A
renewed certificate from a CA whose clock is a few seconds ahead is invalid at first. Once it is
valid, the node must load it, and keep signing when the old one expires.

Trigger: the renewed certificate's notBefore is 5 s in the future. In the control it is 5 s in the
past.
"""

import collections
import time
from datetime import UTC, datetime, timedelta
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization

from support.api import can_sign, describe_answer, sign_as
from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.commands import run_command
from support.config import get_config_path
from support.identities import issue_certificate
from support.processes import read_metric, restart_with_log


def renew_certificate(cluster, directory, start_offset_s):
    ca_directory = cluster.cluster_file.parent / "ca"
    ca_key = serialization.load_pem_private_key((ca_directory / "ca.key").read_bytes(), None)
    previous, now = (
        x509.load_pem_x509_certificate((directory / "tls.crt").read_bytes()),
        datetime.now(UTC),
    )
    builder = x509.CertificateBuilder(
        previous.issuer,
        previous.subject,
        previous.public_key(),
        x509.random_serial_number(),
        now + timedelta(seconds=start_offset_s),
        now + timedelta(days=90),
        list(previous.extensions),
    )
    (directory / "tls.new").write_bytes(
        builder.sign(ca_key, hashes.SHA256()).public_bytes(serialization.Encoding.PEM)
    )
    (directory / "tls.new").rename(directory / "tls.crt")


def test_renewed_certificate_is_never_retried():
    with create_two_signer_cluster() as cluster:
        [signer] = cluster.find_processes("signer", "a")
        directory, expires_at = Path(signer["data_dir"]), time.monotonic() + 18
        issue_certificate(cluster, "a", directory, 18)
        cluster.kill_process(signer)
        restart_with_log(cluster, signer)
        require(can_sign(cluster, 5), "the signer does not accept the short-lived certificate")
        renew_certificate(cluster, directory, -5 if IS_CONTROL else 5)
        time.sleep(expires_at + 4 - time.monotonic())
        outcomes = collections.Counter(
            describe_answer(sign_as(cluster, None, f"session-{index}")) for index in range(3)
        )
        remaining_s = (
            read_metric(signer, r'nestsig_certificate_expiry_timestamp_seconds.*file="certificate"')
            - time.time()
        )
        require(
            run_command("config", "check", get_config_path(signer))[0] == 0,
            "the files on disk are invalid",
        )
    check_promise(
        outcomes["signed"] == 3,
        f"the files on disk are valid; the certificate in use expires in {remaining_s:.0f} "
        f"s; sessions: {dict(outcomes)}",
    )
