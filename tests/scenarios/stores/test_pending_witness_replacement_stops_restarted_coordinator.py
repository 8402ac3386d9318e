"""Expected: four store witnesses tolerate the loss of one, also while another is being replaced as
docs/storage.md describes, and a coordinator's crash needs no action.

One witness is down. The operator replaces a running one by a reload, and keeps it running. The
coordinator then crashes and restarts. With `--control`, no witness is down until after the reload.
"""

import re
import signal
import urllib.request

from support.api import can_sign, describe_answer
from support.assertions import IS_CONTROL, check_promise, known_issue, require
from support.cluster import create_two_signer_cluster
from support.concurrency import wait_until
from support.config import get_config_path, get_listen_address, replace_text
from support.processes import reload_process, restart_with_log, stop_process
from support.store_witnesses import create_store_witness, find_store_witnesses


def list_witness_names(coordinator):
    text = urllib.request.urlopen(coordinator["metrics_url"], timeout=10).read().decode()
    return re.findall(r'nestsig_store_witness_up\{.*?witness="(.*?)"', text)


@known_issue
def test_pending_witness_replacement_stops_restarted_coordinator():
    with create_two_signer_cluster() as cluster:
        [coordinator] = cluster.find_processes("coordinator")
        stopped, replaced, *_ = find_store_witnesses(cluster)
        cluster.wait_until_signing("t")
        if not IS_CONTROL:
            stop_process(stopped, signal.SIGKILL)
        name, address = create_store_witness(cluster, "new-witness").split("=")
        config_path = get_config_path(coordinator)
        replace_text(config_path, f'"{replaced["name"]}"', f'"{name}"')
        replace_text(config_path, f'"{get_listen_address(replaced)}"', f'"{address}"')
        require(reload_process(coordinator), "the new list is invalid")
        wait_until(lambda: replaced["name"] not in list_witness_names(coordinator), 5)
        if IS_CONTROL:
            stop_process(stopped, signal.SIGKILL)
        cluster.wait_until_signing("t")

        cluster.kill_process(coordinator)
        restart_with_log(cluster, coordinator)
        has_signed = can_sign(cluster, 15)
        answer = cluster.sign("last", "t", b"m")
        check_promise(
            has_signed,
            f"with three old witnesses and the new one running, a session answers "
            f"{describe_answer(answer)}: {answer.get('error', {}).get('message')}; "
            f"nestsig_store_witness_up lists {list_witness_names(coordinator)}",
        )
