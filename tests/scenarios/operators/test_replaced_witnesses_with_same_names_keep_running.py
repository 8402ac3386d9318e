"""Expected (R27; `store recover --replace-witnesses` fails while replaced witnesses run): after a
recovery with status 0, the original store signs no ID that the recovered one signs too.

Fault: a standby site has new store witnesses under the same names, at other addresses. The operator
recovers a backup there, while the original witnesses are running and reachable.
`--control` gives the new witnesses other names.
"""

import re
import shutil
from pathlib import Path

from support.api import create_uuid7, describe_answer, sign_until_recorded
from support.assertions import IS_CONTROL, check_promise, known_issue
from support.cluster import create_two_signer_cluster
from support.config import get_config_path, get_listen_address, get_store_directory, replace_text
from support.processes import stop_process
from support.recovery import create_backup, restore_backup, try_recover_store
from support.store_witnesses import create_store_witness, find_store_witnesses, start_processes


@known_issue
def test_replaced_witnesses_with_same_names_keep_running():
    with create_two_signer_cluster() as cluster:
        [coordinator] = cluster.find_processes("coordinator")
        config_path, store = get_config_path(coordinator), get_store_directory(coordinator)
        sign_until_recorded(cluster, create_uuid7())
        stop_process(coordinator)
        original_config, original_store = config_path.read_text(), Path(f"{store}.original")
        shutil.copytree(store, original_store)
        restore_backup(coordinator, create_backup(coordinator))
        for witness in find_store_witnesses(cluster):
            name = re.sub("^store", "standby", witness["name"]) if IS_CONTROL else witness["name"]
            _, address = create_store_witness(cluster, name).split("=")
            replace_text(config_path, f'"{witness["name"]}"', f'"{name}"')
            replace_text(config_path, f'"{get_listen_address(witness)}"', f'"{address}"')
        status, output = try_recover_store(coordinator, "--replace-witnesses")
        if status != 0:
            return
        start_processes(cluster, [coordinator])
        session_id = create_uuid7()
        sign_until_recorded(cluster, session_id)

        stop_process(coordinator)
        shutil.rmtree(store)
        original_store.rename(store)
        config_path.write_text(original_config)
        start_processes(cluster, [coordinator])
        answer = cluster.sign(session_id, "t", b"another message")
    check_promise(
        "signature" not in answer,
        f"the original answers {describe_answer(answer)} for a signed ID after {output!r}",
    )
