"""The signer replica that holds the only copy of the reservations is cordoned, and then paused.

Expected: `nonce list --state at_risk` prints exactly the caller's open reservations for as long as
either lasts, `nonce watch` warns about them, and `status` shows the signer as `degraded` during the
pause. With `--control`, nothing happens to the replica, and no reservation is at risk.
"""

import json
import os
import signal
import tempfile
from pathlib import Path

from support.assertions import IS_CONTROL, check_promise, require
from support.channels import count_reserved_nonces, reserve_nonces
from support.cluster import Cluster, write_small_topology
from support.commands import BINARY, run_setup_command
from support.concurrency import wait_until
from support.config import get_config_path
from support.processes import suspend_process

# More than one page.
NONCE_IDS = [f"n{index}" for index in range(700)]
OPTIONS = ["--allow-counterparty", "--signer-replicas", 2, "--group-replicas", 2]


def test_endangered_reservations_stay_hidden() -> None:
    with (
        Cluster(write_small_topology(), *OPTIONS) as cluster,
        tempfile.NamedTemporaryFile() as watcher_log,
    ):
        cluster.wait_until_signing("t")
        for offset in range(0, len(NONCE_IDS), 100):
            reserve_nonces(cluster, "t", NONCE_IDS[offset : offset + 100])
        holder = max(cluster.find_processes("signer", "d"), key=count_reserved_nonces)
        held_count = count_reserved_nonces(holder)
        require(held_count >= len(NONCE_IDS) / 2, "no replica is the holder")
        arguments = ["--cluster", cluster.cluster_file, "--tree", "t"]
        cluster.spawn([BINARY, "nonce", "watch", *arguments, *NONCE_IDS], stderr=watcher_log)

        def list_states(*options: str) -> dict[str, str]:
            lines = run_setup_command("nonce", "list", "--json", *arguments, *options).splitlines()
            return {status["nonce_id"]: status["state"] for status in map(json.loads, lines)}

        def check_risks(expected_state: str | None, case: str) -> None:
            expected = [expected_state] * int(held_count if expected_state else 0)
            is_listed = wait_until(
                lambda: list(list_states("--state", "at_risk").values()) == expected, 30
            )
            check_promise(is_listed, f"{case}: expected {len(expected)} reservations at risk")

        def list_degraded_nodes() -> list[str]:
            lines = run_setup_command("status", *arguments).splitlines()
            return [line.lstrip("│├└─ ").split()[0] for line in lines if "degraded" in line]

        states = list_states()
        check_promise(sorted(states) == sorted(NONCE_IDS), f"{len(states)} IDs are listed")
        check_risks(None, "at first")
        if IS_CONTROL:
            return

        run_setup_command("cordon", "--config", get_config_path(holder))
        check_risks("live", "with a cordon")
        has_warned = wait_until(
            lambda: Path(watcher_log.name).read_text().count("at_risk") >= held_count, 30
        )
        check_promise(has_warned, "`nonce watch` has not warned about every reservation")
        run_setup_command("uncordon", "--config", get_config_path(holder))
        check_risks(None, "after the cordon")

        suspend_process(holder)
        check_risks("unknown", "during a pause")
        check_promise(wait_until(lambda: list_degraded_nodes() == ["d"], 30), "d is not degraded")
        os.kill(holder["pid"], signal.SIGCONT)
        check_risks(None, "after the pause")
        check_promise(wait_until(lambda: not list_degraded_nodes(), 30), "d stays degraded")
