"""Fault: `backup replicate` keeps an absolute `audit_log.file`, so a replica on the same machine
appends to the original's log, and nothing warns or locks the file. After a failed write, each
process truncates the file to the length that it saw before, which deletes lines that the other has
written and released signatures for.

Expected (docs/operations.md, Audit logs): every released partial signature has a line, or a command
warns, or the replica does not start. Trigger: the log's volume is full, and gains 4 KiB at a time.
With `--control` the replica has its own file on that volume.
"""

import contextlib
import os
import re
import shutil
import subprocess
import time
import tomllib
from pathlib import Path

from support.assertions import IS_CONTROL, check_promise, require
from support.bench import finish_bench, start_bench
from support.cluster import Cluster, write_topology
from support.commands import BINARY, run_command
from support.concurrency import wait_until
from support.config import get_config_path, replace_text
from support.processes import (
    is_ready,
    read_log_tail,
    read_metric,
    reload_process,
    restart_with_log,
    stop_process,
)
from support.tcp_proxy import find_free_port


def test_replica_truncates_shared_audit_log():
    topology = write_topology(["a", "b", "c"], {"g": ["a"]}, {"t": ["a", "b"], "u": ["g", "c"]})
    with Cluster(topology) as cluster, contextlib.ExitStack() as stack:
        [signer], [coordinator], root = (
            cluster.find_processes("signer", "a"),
            cluster.find_processes("coordinator"),
            Path(cluster.directory.name),
        )
        volume, config = root / "logs", tomllib.loads(get_config_path(signer).read_text())
        volume.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=32m", "tmpfs", volume], check=True)
        stack.callback(subprocess.run, ["umount", "--lazy", volume])
        replace_text(
            get_config_path(signer),
            "[policy]",
            f'[audit_log]\nfile = "{volume}/a.jsonl"\n\n[policy]',
        )
        stop_process(signer)
        restart_with_log(cluster, signer)

        (root / "passphrase").touch(0o600)
        (root / "passphrase").write_text("passphrase")
        (root / "witness.toml").write_text(
            "version = 1\n"
            + "".join(f'{key} = "{value}"\n' for key, value in config["witnesses"][1].items())
        )
        backup_options = [
            "--file",
            root / "backup",
            "--backup-passphrase-file",
            root / "passphrase",
        ]
        address, metrics_address = (f"127.0.0.1:{find_free_port()}" for _ in range(2))
        run_command("backup", "create", "--dir", signer["data_dir"], *backup_options)
        status, output = run_command(
            "backup",
            "replicate",
            "--dir",
            root / "replica",
            *backup_options,
            "--identity-file",
            root / "identity.key",
            "--witness",
            root / "witness.toml",
            "--listen",
            address,
            "--address",
            address,
            "--metrics-listen",
            metrics_address,
        )
        if re.search("audit.log", output):
            return
        require(status == 0, f"{output}")
        replica = {
            "data_dir": str(root / "replica"),
            "metrics_url": f"http://{metrics_address}/metrics",
            "command": [BINARY, "signer", "--config", root / "replica/config.toml"],
        }
        if IS_CONTROL:
            get_config_path(replica).write_text(
                get_config_path(replica).read_text().replace("/a.jsonl", "/replica.jsonl")
            )
        restart_with_log(cluster, replica)
        if not wait_until(lambda: is_ready(replica), 10):
            require(re.search("audit.log", read_log_tail(replica)), f"{read_log_tail(replica)!r}")
            return
        # The coordinator uses the replica, and the group the original.
        replace_text(
            get_config_path(coordinator),
            f'"{config["listen"]}"',
            f'"{address}", "{config["listen"]}"',
        )
        reload_process(coordinator)
        filler_bytes = shutil.disk_usage(volume).free
        (volume / "filler").write_bytes(bytes(filler_bytes))
        benches = [start_bench(cluster, tree, 1500, 30, "--timeout-ms", 300) for tree in "tu"]
        while benches[0][0].poll() is None and filler_bytes > 0:
            filler_bytes -= 4096
            os.truncate(volume / "filler", filler_bytes)
            time.sleep(0.006)
        list(map(finish_bench, benches))
        time.sleep(1)
        sent_count = int(
            sum(
                read_metric(process, "nestsig_signer_partial_signatures_total")
                for process in (signer, replica)
            )
        )
        paths = {
            Path(p["data_dir"]) / tomllib.loads(get_config_path(p).read_text())["audit_log"]["file"]
            for p in (signer, replica)
        }
        logged_count = sum(path.read_bytes().count(b'"decision":"signed"') for path in paths)
    check_promise(
        logged_count >= sent_count,
        f"{sent_count - logged_count} of {sent_count} released partial signatures have no "
        "line in the shared log",
    )
