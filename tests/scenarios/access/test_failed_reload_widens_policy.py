"""Fault: after SIGHUP with an invalid configuration, a signer still replaces `[policy]` and
`tls.revoked_keys` with what remains of them. A file that an interrupted write has truncated thereby
removes a rule, a freeze or a revocation from the running signer.

Expected: a reload that fails may add restrictions, but removes none. A request that was refused
before it is refused after it. With `--control` the file is truncated after the restriction instead
of before it.
"""

import hashlib
import time
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives import serialization

from support.api import is_signed
from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.concurrency import wait_until
from support.config import get_config_path
from support.processes import reload_config


def is_restriction_removed(cluster, signer, preceding_line, restriction):
    """Insert `restriction` after `preceding_line`, reload the file up to that line, and return
    whether channel 777 is signed.
    """
    original = get_config_path(signer).read_text()
    head, tail = original.split(preceding_line)
    head += preceding_line.replace("allow-all", "rules")
    require(
        reload_config(signer, head + restriction + tail), "the restricted configuration is invalid"
    )
    time.sleep(0.5)
    require(not is_signed(cluster, channel=777), f"{restriction!r} has no effect")
    require(
        not reload_config(signer, head + restriction if IS_CONTROL else head),
        "the truncated configuration is valid",
    )
    is_removed = wait_until(lambda: is_signed(cluster, channel=777, timeout_ms=500), 4)
    reload_config(signer, original)
    cluster.wait_until_signing("t")
    return is_removed


def test_failed_reload_widens_policy():
    with create_two_signer_cluster() as cluster:
        [signer], [coordinator] = (
            cluster.find_processes("signer", "a"),
            cluster.find_processes("coordinator"),
        )
        cluster.wait_until_signing("t")
        parent_key = x509.load_pem_x509_certificate(
            (Path(coordinator["data_dir"]) / "tls.crt").read_bytes()
        ).public_key()
        parent_pin = hashlib.sha256(
            parent_key.public_bytes(
                serialization.Encoding.DER, serialization.PublicFormat.SubjectPublicKeyInfo
            )
        )
        cases = {
            "policy.channels": ('kind = "allow-all"\n', "channels = [{ first = 0, last = 9 }]\n"),
            "policy.frozen": ('kind = "allow-all"\n', "frozen = true\n"),
            "tls.revoked_keys": (
                'key = "tls.key"\n',
                f'revoked_keys = ["{parent_pin.hexdigest()}"]\n',
            ),
        }
        removed_names = [
            name for name, case in cases.items() if is_restriction_removed(cluster, signer, *case)
        ]
    check_promise(
        not removed_names,
        f"a failed reload of a truncated file removed {', '.join(removed_names)}, and the "
        "signer signed",
    )
