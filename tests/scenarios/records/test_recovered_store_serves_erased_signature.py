"""After a backup, one session is erased and two are signed. The store is restored and recovered.

Expected: neither ID gets a second signature, and no earlier signature is served until the operator
declares that the erasures were repeated. With `--control`, the backup follows all three calls.
"""

import re
import shutil

from support.api import create_uuid7, describe_answer
from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.commands import run_setup_command
from support.config import get_config_path, get_store_directory, set_store_options
from support.processes import reload_process
from support.store_witnesses import start_processes


def test_recovered_store_serves_erased_signature():
    with create_two_signer_cluster() as cluster:
        [coordinator] = cluster.find_processes("coordinator")
        config_path, store = get_config_path(coordinator), get_store_directory(coordinator)
        backup_path = config_path.with_name("records.backup")
        backup_arguments = ["store", "backup", "--config", config_path, "--output", backup_path]

        def sign_session(session_id, message):
            return describe_answer(cluster.sign(session_id, "t", message))

        def call_session(method, session_id):
            return describe_answer(cluster.send_request(method, f"/v1/sessions/{session_id}"))

        revoked_id, kept_id = create_uuid7(), create_uuid7()
        require({sign_session(id, b"m") for id in (revoked_id, kept_id)} == {"signed"}, "unsigned")
        if not IS_CONTROL:
            run_setup_command(*backup_arguments)
        require(call_session("DELETE", revoked_id) == "ok", "no erasure")
        lost_ids = [create_uuid7(), "payment"]
        require({sign_session(id, b"pay alice") for id in lost_ids} == {"signed"}, "unsigned")
        if IS_CONTROL:
            run_setup_command(*backup_arguments)
        cluster.kill_process(coordinator)
        shutil.rmtree(store)
        run_setup_command("store", "restore", "--input", backup_path, "--directory", store)
        output = run_setup_command(
            "store", "recover", "--config", config_path, "--accept-data-loss", "--id-prefix", "new-"
        )
        start_processes(cluster, [coordinator])

        answers = [call_session("GET", revoked_id), *(sign_session(id, b"bob") for id in lost_ids)]
        check_promise("signed" not in answers, f"the erased ID and the lost ones answer {answers}")
        answers = [sign_session(id, b"m") for id in (create_uuid7(), "new-payment")]
        check_promise(answers == ["signed"] * 2, f"new IDs answer {answers}")
        check_promise(call_session("DELETE", revoked_id) == "ok", "the erasure cannot be repeated")
        for closure_id in re.findall(r'repeated_erasures = ("\w+")', output):
            set_store_options(coordinator, repeated_erasures=closure_id)
            require(reload_process(coordinator), "the printed setting is invalid")
        answers = [call_session("GET", id) for id in (revoked_id, kept_id)]
        check_promise(answers == ["erased", "signed"], f"the earlier sessions answer {answers}")
