"""Fault: a line that is no statement, such as a comment without its `#`, follows an intact
`tls.revoked_keys` of several lines, so the reload fails.

Expected: a mistake of syntax affects only its own line, so the coordinator's key is revoked. With
`--control`, the list has one line.
"""

import hashlib
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat

from support.api import can_sign
from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.config import get_config_path, replace_text
from support.processes import get_process, read_log_tail, reload_process


def test_stray_line_blocks_multiline_list():
    with create_two_signer_cluster() as cluster:
        cluster.wait_until_signing("t")
        [coordinator], signer = cluster.find_processes("coordinator"), get_process(cluster, "a")
        pem = (Path(coordinator["data_dir"]) / "tls.crt").read_bytes()
        key = x509.load_pem_x509_certificate(pem).public_key()
        pin = hashlib.sha256(key.public_bytes(Encoding.DER, PublicFormat.SubjectPublicKeyInfo))
        entries = f'"{pin.hexdigest()}"' if IS_CONTROL else f'\n    "{pin.hexdigest()}",\n'
        statements = f"[tls]\nrevoked_keys = [{entries}]\nstolen on Monday\n"
        replace_text(get_config_path(signer), "[tls]\n", statements)
        require(not reload_process(signer), "the reload did not fail")
        check_promise(
            not can_sign(cluster, 3), "the revoked key still works\n" + read_log_tail(signer, 1)
        )
