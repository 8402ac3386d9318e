"""Expected: a client that was removed from every coordinator gets no signature, also after one
coordinator has restarted on its disk from before the removal, beside two running peers.

With `--control`, that coordinator restarts on its current disk.
"""

import shutil
from pathlib import Path

from support.api import get_error_code
from support.assertions import IS_CONTROL, check_promise, known_issue, require
from support.cluster import create_two_signer_cluster
from support.concurrency import wait_until
from support.config import get_config_path
from support.identities import add_client, load_tls_context
from support.processes import is_ready, reload_config, restart_with_log, stop_process


@known_issue
def test_older_disk_restores_removed_client():
    with create_two_signer_cluster("--coordinators", 3) as cluster:
        members = cluster.find_processes("coordinator")
        original_texts = [get_config_path(member).read_text() for member in members]
        tls = load_tls_context(add_client(cluster, "former").parent)
        directory, copy = Path(members[0]["data_dir"]), Path(cluster.directory.name) / "copy"

        def sign_as_former(session_id):
            body = {"tree": "t", "message": "00"}
            return cluster.send_request("PUT", f"/v1/sessions/{session_id}", body, tls=tls)

        def start_member():
            restart_with_log(cluster, members[0])
            return wait_until(lambda: is_ready(members[0]), 15)

        stop_process(members[0])
        shutil.copytree(directory, copy)
        require(start_member(), "the member is not ready")
        require(wait_until(lambda: "signature" in sign_as_former("before"), 10), "no signature")
        for member, text in zip(members, original_texts, strict=True):
            require(reload_config(member, text), "the removal failed")
        require(get_error_code(sign_as_former("removed")) == "unauthorized", "still authorized")

        stop_process(members[0])
        if not IS_CONTROL:
            shutil.rmtree(directory)
            shutil.copytree(copy, directory)
        start_member()
        is_signed = wait_until(lambda: "signature" in sign_as_former("after"), 8)
        check_promise(not is_signed, "the removed client has a new signature")
