"""Expected (`store recover --help`: "If the store has every commit that a client has seen, nothing
else changes"): a backup with every confirmed record closes no ID.

Fault: the coordinator loses its links to the store witnesses while a session is being recorded. The
operator backs up the running store, and reverts to that backup where the witnesses are reachable.
`--control` leaves out the session in progress.
"""

import tomllib

from support.api import describe_answer, sign_until_recorded
from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.commands import run_setup_command
from support.concurrency import start_thread, wait_until
from support.config import get_config_path, replace_text
from support.processes import read_metric, stop_process
from support.recovery import create_backup, delete_store
from support.store_witnesses import start_processes
from support.tcp_proxy import TcpProxy, parse_port


def insert_witness_proxies(config_path):
    witnesses = tomllib.loads(config_path.read_text())["store"]["witnesses"]
    proxies = [TcpProxy(parse_port(witness["address"])) for witness in witnesses]
    for witness, proxy in zip(witnesses, proxies, strict=True):
        replace_text(config_path, f'"{witness["address"]}"', f'"{proxy.address}"')
    return proxies


def test_backup_during_partition_closes_all_ids():
    with create_two_signer_cluster() as cluster:
        [coordinator] = cluster.find_processes("coordinator")
        config_path = get_config_path(coordinator)
        stop_process(coordinator)
        original_config, proxies = config_path.read_text(), insert_witness_proxies(config_path)
        start_processes(cluster, [coordinator])
        sign_until_recorded(cluster, "recorded")
        for proxy in proxies:
            proxy.set_mode("stall")
        if not IS_CONTROL:
            pattern = "nestsig_store_written_records_total"
            record_count = read_metric(coordinator, pattern)
            start_thread(cluster.sign, "in-progress", "t", b"m")
            is_written = wait_until(lambda: read_metric(coordinator, pattern) > record_count, 5)
            require(is_written, "the session in progress was not written")
        backup_path = create_backup(coordinator)
        cluster.kill_process(coordinator)
        delete_store(coordinator)

        config_path.write_text(original_config)
        revert = ("store", "revert", "--config", config_path, "--accept-data-loss")
        output = run_setup_command(*revert, "--input", backup_path)
        start_processes(cluster, [coordinator])
        outcomes = {i: describe_answer(cluster.sign(i, "t", b"m")) for i in ("recorded", "new")}
    check_promise(
        set(outcomes.values()) == {"signed"},
        f"expected two signatures, got {outcomes} after: {output!r}",
    )
