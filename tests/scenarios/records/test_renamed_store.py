"""Fault: `store.name` of a current store changes, and the operator runs `store recover`. Under the
new name, the witnesses could neither check this copy nor refuse another.

Expected: the command fails, and under the earlier name no ID is closed.
"""

from support.api import describe_answer, sign_until_recorded
from support.assertions import check_promise
from support.cluster import create_two_signer_cluster
from support.config import get_config_path, set_store_options
from support.processes import stop_process
from support.recovery import try_recover_store
from support.store_witnesses import start_processes


def test_rename_closes_ids_of_current_store():
    with create_two_signer_cluster() as cluster:
        [coordinator] = cluster.find_processes("coordinator")
        sign_until_recorded(cluster, "recorded")
        stop_process(coordinator)
        config_path = get_config_path(coordinator)
        config_text = config_path.read_text()
        set_store_options(coordinator, name='"renamed"')
        status, output = try_recover_store(coordinator)
        check_promise(status != 0 and "coordinator/default" in output, f"no refusal: {output}")
        config_path.write_text(config_text)
        start_processes(cluster, [coordinator])
        outcomes = [describe_answer(cluster.sign(i, "t", b"m")) for i in ("recorded", "new")]
    check_promise(outcomes == ["signed"] * 2, f"expected two signatures, got {outcomes}")
