"""Fault: a backup falls between two commits that the store witnesses confirm together, as they do
under load. The first is an erasure, and a session was answered before it. The store is then lost.

Expected (`store recover --help`): the copy is merely older, by one commit, and a witness knows that
for its last 65,536 commits. So the session that was answered before the backup keeps its signature.
With `--control`, the witnesses confirm each commit separately.
"""

import re
import time
import tomllib

from support.api import describe_answer, sign_until_recorded
from support.assertions import IS_CONTROL, check_promise, known_issue, require
from support.cluster import create_two_signer_cluster
from support.commands import run_setup_command
from support.concurrency import start_thread, wait_until
from support.config import (
    copy_live_directory,
    get_config_path,
    get_store_directory,
    replace_text,
    set_store_options,
)
from support.processes import read_metric, stop_process
from support.recovery import recover_store, restore_backup
from support.store_witnesses import start_processes
from support.tcp_proxy import TcpProxy, parse_port


def insert_witness_proxies(coordinator: dict) -> list[TcpProxy]:
    config_path = get_config_path(coordinator)
    witnesses = tomllib.loads(config_path.read_text())["store"]["witnesses"]
    proxies = [TcpProxy(parse_port(witness["address"])) for witness in witnesses]
    for witness, proxy in zip(witnesses, proxies, strict=True):
        replace_text(config_path, f'"{witness["address"]}"', f'"{proxy.address}"')
    return proxies


def wait_for_commit(coordinator: dict, send_call, *arguments) -> None:
    """Start a call, and return once the store has written a record."""
    pattern = "nestsig_store_written_records_total"
    record_count = read_metric(coordinator, pattern)
    start_thread(send_call, *arguments)
    is_written = wait_until(
        lambda: read_metric(coordinator, pattern) > record_count, 5, interval_s=0.005
    )
    require(is_written, f"the call {arguments} wrote no record")


@known_issue
def test_backup_between_commits_loses_session() -> None:
    with create_two_signer_cluster() as cluster:
        [coordinator] = cluster.find_processes("coordinator")
        root = cluster.cluster_file.parent
        stop_process(coordinator)
        proxies = insert_witness_proxies(coordinator)
        start_processes(cluster, [coordinator])
        sign_until_recorded(cluster, "erased")
        signature = sign_until_recorded(cluster, "answered")
        time.sleep(2)

        for proxy in proxies:
            proxy.one_way_delay_s = 0 if IS_CONTROL else 0.3
        wait_for_commit(coordinator, cluster.send_request, "DELETE", "/v1/sessions/erased")
        if IS_CONTROL:
            time.sleep(1)
        for proxy in proxies:
            proxy.set_mode("forward" if IS_CONTROL else "drop")
        copy_live_directory(get_store_directory(coordinator), root / "copy")
        wait_for_commit(coordinator, cluster.sign, "later", "t", b"m")
        for proxy in proxies:
            proxy.one_way_delay_s = 0
            proxy.set_mode("forward")
        sign_until_recorded(cluster, "later")

        backup_path = root / "records.backup"
        run_setup_command("store", "backup", "--directory", root / "copy", "--output", backup_path)
        restore_backup(coordinator, backup_path)
        output = recover_store(coordinator)
        set_store_options(coordinator, repeated_erasures=re.search(r'= ("\w+")', output)[1])
        start_processes(cluster, [coordinator])
        answer = cluster.sign("answered", "t", b"m")
    check_promise(
        answer.get("signature") == signature,
        f"the session that was answered before the backup answers {describe_answer(answer)}",
    )
