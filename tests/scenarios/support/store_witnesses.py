"""The witnesses of a cluster's record store."""

import os
from pathlib import Path

from support.assertions import require
from support.commands import BINARY, run_setup_command
from support.concurrency import wait_until
from support.processes import is_ready, is_store_witness, read_metric, restart_with_log
from support.tcp_proxy import find_free_port


def find_store_witnesses(cluster):
    return list(filter(is_store_witness, cluster.info["processes"]))


def get_state_path(witness):
    return Path(witness["data_dir"]) / "config.checkpoints"


def signal_processes(processes, signal_number):
    for process in processes:
        os.kill(process["pid"], signal_number)


def start_processes(cluster, processes):
    for process in processes:
        restart_with_log(cluster, process)
    require(wait_until(lambda: all(map(is_ready, processes)), 15), "a process is not ready")


def wait_for_witnesses(coordinator, expected_count=4):
    """Wait until `expected_count` witnesses that the store lists answer `coordinator`."""
    pattern = "nestsig_store_witness_up"
    is_complete = wait_until(lambda: read_metric(coordinator, pattern) == expected_count, 15)
    require(is_complete, f"the coordinator does not have {expected_count} witnesses")


def create_store_witness(cluster, name):
    """Follow the ceremony for a new witness, start it, and return NAME=ADDRESS."""
    root = cluster.cluster_file.parent
    directory, certificate = root / name, root / f"{name}.crt"
    address, metrics_address = (f"127.0.0.1:{find_free_port()}" for _ in range(2))
    for command in (
        f"init witness --dir {directory} --name {name} --address {address} "
        f"--metrics-listen {metrics_address} --coordinator coordinator",
        f"ca issue --dir {root}/ca --name {name} --request {directory}/tls.csr "
        f"--output {certificate}",
        f"certificate install --dir {directory} --ca {root}/ca/ca.crt --certificate {certificate}",
    ):
        run_setup_command(*command.split())
    process = {
        "command": [BINARY, "witness", "--config", directory / "config.toml"],
        "data_dir": directory,
        "metrics_url": f"http://{metrics_address}/metrics",
    }
    start_processes(cluster, [process])
    return f"{name}={address}"
