"""Fault: the approver starts while the wall clock is two days behind, and NTP corrects the
clock before the first request. The approver dates all later approvals by the wrong clock, so its
next restart finds them older than 24 hours and grants the whole limit again.
So does a restart with the clock two days ahead.

Expected: with `daily_limit_sat = 50000`, at most 50,000 sat are approved in any 24 hours, also
across a restart. With `--control` the clock is always correct.
"""

import struct
import subprocess
from datetime import UTC, datetime, timedelta
from pathlib import Path

import pytest
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization

from support.approvers import set_approver, start_wallet_approver
from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.psbt import build_version_0, encode_output, generate_outpoint, sign_psbt

LIMIT_SAT = 50_000
PRELOAD_SOURCE = r"""
#include <fcntl.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *time) {
    long offset_s = 0, status = syscall(SYS_clock_gettime, clock, time);
    if (clock != CLOCK_REALTIME) return status;
    int file = open(getenv("CLOCK_OFFSET_FILE"), O_RDONLY);
    if (read(file, &offset_s, sizeof offset_s) > 0) time->tv_sec += offset_s;
    close(file);
    return status;
}
"""


def backdate_certificate(cluster, process):
    """Reissue the certificate of `process` as if it were a week old."""
    path = Path(process["data_dir"]) / "tls.crt"
    certificate = x509.load_pem_x509_certificate(path.read_bytes())
    ca_key = (cluster.cluster_file.parent / "ca/ca.key").read_bytes()
    builder = x509.CertificateBuilder(
        certificate.issuer,
        certificate.subject,
        certificate.public_key(),
        x509.random_serial_number(),
        datetime.now(UTC) - timedelta(days=7),
        certificate.not_valid_after_utc,
        list(certificate.extensions),
    )
    certificate = builder.sign(serialization.load_pem_private_key(ca_key, None), hashes.SHA256())
    path.write_bytes(certificate.public_bytes(serialization.Encoding.PEM))


@pytest.mark.parametrize(("first_offset_days", "second_offset_days"), [(-2, 0), (0, 2)])
def test_approver_started_with_clock_behind_forgets_spends(first_offset_days, second_offset_days):
    with create_two_signer_cluster() as cluster:
        directory = Path(cluster.directory.name)
        preload, offset_path = directory / "clock.so", directory / "offset"
        command = ["cc", "-shared", "-fPIC", "-xc", "-", "-o", preload]
        subprocess.run(command, input=PRELOAD_SOURCE, text=True, check=True)
        key = cluster.compute_public_key("t", 5, b"")
        [signer] = cluster.find_processes("signer", "a")
        backdate_certificate(cluster, cluster.find_processes("signer", "b")[0])

        def sign_spend():
            outputs = [encode_output(LIMIT_SAT - 100, b"\7" * 32)]
            maps = build_version_0([generate_outpoint()], [encode_output(LIMIT_SAT, key)], outputs)
            signed, error = sign_psbt(cluster, maps)
            require(signed or "refused" in error, f"expected a signature or a refusal: {error}")
            return bool(signed)

        def start_approver(offset_days):
            offset_path.write_bytes(struct.pack("q", 0 if IS_CONTROL else offset_days * 86_400))
            environment = {"LD_PRELOAD": str(preload), "CLOCK_OFFSET_FILE": str(offset_path)}
            address = start_wallet_approver(cluster, LIMIT_SAT, environment)
            offset_path.write_bytes(struct.pack("q", 0))
            set_approver(signer, address)
            return cluster.children[-1]

        approver = start_approver(first_offset_days)
        require(sign_spend(), "the first transaction is refused")
        require(not sign_spend(), "the limit does not hold before the restart")

        approver.terminate()
        approver.wait()
        start_approver(second_offset_days)
        is_signed = sign_spend()
    check_promise(
        not is_signed,
        f"{2 * LIMIT_SAT} sat are signed within a minute, with a limit of {LIMIT_SAT} sat",
    )
