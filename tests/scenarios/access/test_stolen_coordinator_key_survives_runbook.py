"""Fault: the runbook's "A stolen TLS key" has the *other* coordinators revoke the key, but not the
one whose key it was. That member keeps accepting it on its replication port, and relays its
operations to the leader.

Expected: after the section's steps, a copy of the old TLS files reaches no member of the store. The
check revokes the key at its own coordinator only if a block of the section revokes it at its own
signer, or with `--control`.
"""

import json
import shutil
import time
from pathlib import Path

from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.commands import run_command, run_nestsig
from support.deployment import read_blocks
from support.processes import reload_process


def test_stolen_coordinator_key_survives_runbook():
    with create_two_signer_cluster("--coordinators", 3) as cluster:
        coordinator, data = cluster.find_processes("coordinator")[0], cluster.cluster_file.parent
        directory = Path(coordinator["data_dir"])
        old_directory = shutil.copytree(
            directory, data / "old-files", ignore=shutil.ignore_patterns("store")
        )

        def revoke_old_key(process):
            require(
                run_command(
                    "certificate",
                    "revoke",
                    "--dir",
                    process["data_dir"],
                    "--certificate",
                    old_directory / "tls.crt",
                )[0]
                == 0,
                "revoke failed",
            )
            reload_process(process)

        run_command("certificate", "request", "--dir", directory, "--new-key")
        for peer in cluster.info["processes"]:
            if peer is not coordinator:
                revoke_old_key(peer)
        run_command(
            "ca",
            "issue",
            "--dir",
            data / "ca",
            "--name",
            coordinator["name"],
            "--host",
            "127.0.0.1",
            "--host",
            "localhost",
            "--request",
            directory / "tls.csr",
            "--output",
            data / "new.crt",
        )
        require(
            run_command(
                "certificate", "install", "--dir", directory, "--certificate", data / "new.crt"
            )[0]
            == 0,
            "install failed",
        )
        if IS_CONTROL or any(
            "certificate revoke --dir signer" in script
            for _, script in read_blocks("runbook", "A stolen TLS key")
        ):
            revoke_old_key(coordinator)
        time.sleep(3)
        cluster.wait_until_signing("t", 20)
        result = run_nestsig(
            "store", "members", "--json", "--config", old_directory / "config.toml"
        )
    states = {
        member["id"]: member["phase"]
        for member in json.loads(result.stdout or "[]")
        if member["phase"]
    }
    check_promise(
        not states, f"with the stolen key, `store members` still gets answers from members {states}"
    )
