"""Expected: a wrong system time alone does not advance the retention horizon.

Retention starts with a correct clock, and every client's ID has the correct time. Early in the
waiting period the coordinator's system time steps a day ahead, and a client releases a reservation.
The time is corrected after the waiting period, or else at once and steps ahead again later.
With `--control`, the reservation is not released.
"""

import subprocess
import time
from pathlib import Path

import pytest

from support.api import create_uuid7, describe_answer, sign_until_recorded
from support.assertions import IS_CONTROL, check_promise, require
from support.channels import reserve_nonce
from support.cluster import create_two_signer_cluster
from support.commands import compile_preload
from support.concurrency import wait_until
from support.config import set_store_options
from support.processes import read_metric, restart_with

RETENTION_S = 16
STEP_S = 86400


@pytest.mark.parametrize("step_count", [1, 2])
def test_release_confirms_wrong_clock(step_count: int) -> None:
    with create_two_signer_cluster("--allow-counterparty") as cluster:
        [coordinator] = cluster.find_processes("coordinator")
        jump_file = Path(cluster.directory.name) / "jump"
        environment = {
            "LD_PRELOAD": str(compile_preload("clock_jump")),
            "CLOCK_JUMP_FILE": str(jump_file),
            "CLOCK_JUMP_S": str(STEP_S),
        }

        def wait_for_horizon(min_time_s: float) -> None:
            has_advanced = wait_until(
                lambda: read_metric(coordinator, "nestsig_store_horizon_seconds") >= min_time_s, 30
            )
            require(has_advanced, f"the horizon has not reached {min_time_s}")

        set_store_options(coordinator, retention_s=RETENTION_S)
        restart_with(cluster, coordinator, subprocess.DEVNULL, environment=environment)
        cluster.wait_until_signing("t")
        sign_until_recorded(cluster, create_uuid7())
        require("public_nonce" in reserve_nonce(cluster, "n"), "no reservation")
        jump_file.touch()
        # Until the waiting period ends, the metric counts its seconds.
        wait_for_horizon(1)
        if not IS_CONTROL:
            state = describe_answer(cluster.send_request("DELETE", "/v1/nonces/n"))
            require(state == "released", f"the release answers {state}")
        wait_for_horizon(RETENTION_S / 2)
        if step_count == 2:
            jump_file.unlink()
        wait_for_horizon(RETENTION_S - 4)
        session_id = create_uuid7()
        sign_until_recorded(cluster, session_id)
        wait_for_horizon(time.time() - 2 * RETENTION_S)
        jump_file.touch()
        wait_for_horizon(time.time() + 3 - RETENTION_S)
        jump_file.unlink()

        def look_up_session() -> str:
            return describe_answer(cluster.send_request("GET", f"/v1/sessions/{session_id}"))

        wait_until(lambda: look_up_session() == "expired", 2)
        recorded_answer = look_up_session()
        new_answer = describe_answer(cluster.sign(create_uuid7(), "t", b"m"))
        lead_s = read_metric(coordinator, "nestsig_store_horizon_seconds") - time.time()
    check_promise(
        lead_s < 0 and new_answer == "signed",
        f"with the clock corrected, the horizon is {lead_s:.0f} s ahead, a recent session answers "
        f"{recorded_answer}, and a new ID {new_answer}",
    )
