"""Crashes a coordinator at a chosen step, or adds one with another store."""

import os
import re
import shutil
import signal
import time
from pathlib import Path

from support.assertions import IS_CONTROL, require
from support.channels import watch_signatures
from support.concurrency import start_thread, wait_until
from support.processes import (
    read_metric,
    suspend_process,
)
from support.store_witnesses import (
    create_store_witness,
    find_store_witnesses,
    signal_processes,
    start_processes,
)
from support.tcp_proxy import find_free_port


def kill_coordinator_after_claim(cluster, session_path, body, is_recorded=IS_CONTROL):
    """Send a session with a reserved nonce, and restart the coordinator during its first write.

    The pauses of the signer `a` and of the store witnesses only place the crash at that moment.
    If `is_recorded`, the crash follows the session's record.
    """
    [coordinator] = cluster.find_processes("coordinator")
    [first], [second] = (cluster.find_processes("signer", name) for name in "ab")
    witnesses = find_store_witnesses(cluster)
    has_second_signed, has_first_signed = watch_signatures(second), watch_signatures(first)
    suspend_process(first)
    join = start_thread(cluster.send_request, "PUT", session_path, body | {"timeout_ms": 4000})
    require(wait_until(has_second_signed, 3, 0.005), "the session has not reached the signer b")
    for witness in () if is_recorded else witnesses:
        suspend_process(witness)
    os.kill(first["pid"], signal.SIGCONT)
    require(wait_until(has_first_signed, 3, 0.005), "the signer a has not signed")
    time.sleep(0.3)
    cluster.kill_process(coordinator)
    join()
    signal_processes(witnesses, signal.SIGCONT)
    start_processes(cluster, [coordinator])
    cluster.wait_until_signing("t")


def create_second_coordinator(cluster):
    """Copy the coordinator's directory without its store, and give it four new store witnesses."""
    [first] = cluster.find_processes("coordinator")
    directory = Path(first["data_dir"]).with_name("second")
    shutil.copytree(first["data_dir"], directory, ignore=shutil.ignore_patterns("store*", "*.log"))
    config_path = directory / "config.toml"
    text = re.sub(r'\[\[store.witnesses\]\]\n(\w+ = ".*"\n)+', "", config_path.read_text())
    addresses = {name: f"127.0.0.1:{find_free_port()}" for name in ("grpc", "http", "metrics")}
    for name, address in addresses.items():
        text = re.sub(rf'{name}_listen = ".*"', f'{name}_listen = "{address}"', text)
    for index in range(4):
        name, address = create_store_witness(cluster, f"second-witness-{index}").split("=")
        text += f'\n[[store.witnesses]]\nname = "{name}"\naddress = "{address}"\n'
    config_path.write_text(text)
    cluster.info["coordinators"].append({"http_url": f"https://{addresses['http']}"})
    return {
        "name": "second",
        "command": [*first["command"][:-1], str(config_path)],
        "data_dir": str(directory),
        "metrics_url": f"http://{addresses['metrics']}/metrics",
    }


def wait_for_pass(coordinator):
    has_passed = wait_until(
        lambda: read_metric(coordinator, "nestsig_reconciliation_passes_total"), 15
    )
    require(has_passed, "the second coordinator has completed no pass")
    time.sleep(2)
