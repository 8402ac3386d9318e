"""The scenario for the cost of audit logs."""

from __future__ import annotations

import signal
from pathlib import Path

from cluster import Cluster, start_cluster
from measurement import LARGE, SETTINGS, measure_load, print_roles
from tail import delay_leaves


def enable_audit_logs(cluster: Cluster, setting: str) -> None:
    """Restarts every signer and coordinator with an audit log that has the line `setting`."""
    for process in cluster.list_processes("signer") + cluster.list_processes("coordinator"):
        with Path(process["data_dir"], "config.toml").open("a") as config:
            config.write(f'\n[audit_log]\nfile = "audit.jsonl"\n{setting}\n')
        cluster.stop_process(process, signal.SIGKILL)
        cluster.start_process(process)
    cluster.save_process_ids()


def run_audit_log() -> None:
    """Alternates runs at `--rate` with delayed replies, without and with audit logs."""
    for setting in ("", "sync = false", "sync = true") * SETTINGS.repeat_count:
        with start_cluster(LARGE) as cluster:
            if setting:
                enable_audit_logs(cluster, setting)
            with delay_leaves(cluster, "slow"):
                label = setting or "no log"
                print_roles(measure_load(label, cluster, SETTINGS.rate))
