"""Expected: under steady channel updates, retention deletes a reservation soon after `retention_s`
has passed since its session, so the store's size levels off.

The load is the brief's 4,000 sessions/s over links of 5 ms. Each pause between two sweeps is
several times the previous one, so the age of the oldest record grows without a limit. `--control`
sends ordinary sessions at the same rate over the same links.
"""

import json
import subprocess
import time

import pytest

from support.assertions import IS_CONTROL, check_promise, require
from support.bench import start_bench
from support.cluster import create_two_signer_cluster
from support.commands import BINARY
from support.config import get_config_path

RETENTION_S, MAX_DELETION_DELAY_S, LOAD_DURATION_S = 3, 45, 110


def measure_first_record_age_s(coordinator):
    """Return the age of the session of the first exported record. IDs of one type are exported
    oldest first.
    """
    started_at = time.time()
    command = [BINARY, "store", "export", "--config", get_config_path(coordinator)]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as export:
        line = export.stdout.readline()
        export.kill()
    record = json.loads(line) if line else {}
    if record.get("type") not in ("session", "consumption"):
        return None
    session_id = record.get("session_id") or record["id"]
    return round(started_at - int(session_id[-36:-23].replace("-", ""), 16) / 1000)


@pytest.mark.under_load
def test_retention_falls_behind_channel_updates():
    with create_two_signer_cluster("--allow-counterparty", "--retention-s", RETENTION_S) as cluster:
        [coordinator] = cluster.find_processes("coordinator")
        options = (
            () if IS_CONTROL else ("--channel-updates", "--channels", 2000, "--zipf-exponent", 0)
        )
        start_bench(cluster, "t", 4000, LOAD_DURATION_S, "--link-delay-ms", 5, *options)
        deadline, ages_s = time.monotonic() + LOAD_DURATION_S, []
        while time.monotonic() < deadline - 5:
            time.sleep(4)
            if (age_s := measure_first_record_age_s(coordinator)) is not None:
                ages_s.append(age_s)
                check_promise(
                    age_s <= RETENTION_S + MAX_DELETION_DELAY_S,
                    f"with retention_s = {RETENTION_S}, the oldest record had these ages "
                    f"in seconds: {ages_s}",
                )
        print("ages in seconds:", ages_s)
        require(len(ages_s) >= 10, f"only {len(ages_s)} exports had a record")
