"""Fault: `certificate request --new-key` generates no key if `tls.next.key` exists, and does not
say so. After a rotation that was requested and never completed, the runbook's steps for a stolen
TLS key certify a key that was stolen with the directory.

Expected: the request is for a key that was not in the directory before the command, or the command
fails or warns. With `--control` there is no earlier request.
"""

import contextlib
import shutil
import ssl
from pathlib import Path

from support.assertions import IS_CONTROL, check_promise
from support.cluster import create_two_signer_cluster
from support.commands import run_nestsig, run_setup_command
from support.config import get_config_path
from support.processes import reload_config


def test_new_key_reuses_pending_key():
    with create_two_signer_cluster() as cluster:
        root, directory = (
            cluster.cluster_file.parent,
            Path(cluster.info["client_tls"]["key"]).parent,
        )
        shutil.copy(cluster.cluster_file, directory / "cluster.json")
        [coordinator] = cluster.find_processes("coordinator")
        if not IS_CONTROL:
            run_setup_command("certificate", "request", "--dir", directory, "--new-key")
        stolen_directory = Path(shutil.copytree(directory, root / "stolen"))

        # docs/runbook.md, "A stolen TLS key".
        request = run_nestsig("certificate", "request", "--dir", directory, "--new-key")
        if request.returncode or request.stderr.strip():
            return
        run_setup_command(
            "certificate",
            "revoke",
            "--dir",
            coordinator["data_dir"],
            "--certificate",
            stolen_directory / "tls.crt",
        )
        reload_config(coordinator, get_config_path(coordinator).read_text())
        run_setup_command(
            "ca",
            "issue",
            "--dir",
            root / "ca",
            "--name",
            "client",
            "--request",
            directory / "tls.csr",
            "--output",
            root / "new.crt",
        )
        run_setup_command(
            "certificate", "install", "--dir", directory, "--certificate", root / "new.crt"
        )

        usable_names = []
        for key_path in stolen_directory.glob("*.key"):
            tls = ssl.create_default_context(cafile=directory / "ca.crt")
            with contextlib.suppress(ssl.SSLError):
                tls.load_cert_chain(root / "new.crt", key_path)
                answer = cluster.send_request(
                    "PUT", "/v1/sessions/after-rotation", {"tree": "t", "message": "00"}, tls=tls
                )
                usable_names += [key_path.name] if "signature" in answer else []
    check_promise(
        not usable_names,
        f"after the revocation and the rotation, the earlier copy's {usable_names} obtained "
        "a signature",
    )
