"""Fault: a reload validates the TLS files last. If one is invalid, `config check` fails, the log
says "reload failed" and `nestsig_config_reload_failed` is 1, but every other setting has been
applied, including those that erase nonces or grant access.

Expected (docs/operations.md, Reloading): after a failed reload the node keeps its previous
settings, except the listed restrictions. Trigger: `tls.certificate` names a missing file, while (1)
a witness is removed, or (2) an enrollment is added. With `--control` the same edits come with an
unknown field instead.
"""

import re
import secrets
import time
from pathlib import Path

from support.assertions import IS_CONTROL, check_promise, require
from support.channels import count_states, reserve_nonces
from support.cluster import Cluster, write_topology
from support.commands import run_nestsig
from support.concurrency import wait_until
from support.config import get_config_path
from support.processes import read_metric, reload_process


def reload_invalid_file(signer, text):
    """Return whether the node reports that the reload failed."""
    path = get_config_path(signer)
    path.write_text(
        "unknown_field = 1\n" + text if IS_CONTROL else text.replace('"tls.crt"', '"renewed.crt"')
    )
    require(run_nestsig("config", "check", path).returncode == 1, "config check accepts the file")
    has_failed = not reload_process(signer)
    time.sleep(1)
    return has_failed


def test_invalid_tls_file_applies_whole_reload():
    problems = []
    with Cluster(
        write_topology(["a", "b", "c"], {}, {"t": ["a", "b"], "u": ["b", "c"]}),
        "--allow-counterparty",
    ) as cluster:
        [signer] = cluster.find_processes("signer", "a")
        cluster.wait_until_signing("t")
        nonce_ids, original = (
            [f"nonce-{index}" for index in range(20)],
            get_config_path(signer).read_text(),
        )
        reserve_nonces(cluster, "t", nonce_ids)
        [active_name] = [
            name
            for name in ("witness-1", "witness-2")
            if read_metric(signer, f'nestsig_signer_witness_active.*"{name}"')
        ]
        has_failed = reload_invalid_file(
            signer, re.sub(rf'\[\[witnesses]]\nname = "{active_name}"\n.*\n.*\n', "", original)
        )
        get_config_path(signer).write_text(original)
        require(reload_process(signer), "the original file is invalid")
        wait_until(lambda: "unknown" not in count_states(cluster, nonce_ids), 10)
        if has_failed and (states := dict(count_states(cluster, nonce_ids))) != {"live": 20}:
            problems.append(f"left the reservations {states}")

        [signer] = cluster.find_processes("signer", "c")
        enrollments_path = Path(signer["data_dir"]) / "enrollments.jsonl"
        enrollments = enrollments_path.read_text()
        enrollments_path.write_text("")
        require(
            reload_process(signer) and "signature" not in cluster.sign("before", "u", b"x"),
            "tree u is still enrolled",
        )
        enrollments_path.write_text(enrollments)
        has_failed = reload_invalid_file(signer, get_config_path(signer).read_text())
        if has_failed and wait_until(
            lambda: "signature" in cluster.sign(secrets.token_hex(16), "u", b"x"), 4
        ):
            problems.append("signs for a newly enrolled tree")
    check_promise(not problems, f"after a failed reload, the signer {' and '.join(problems)}")
