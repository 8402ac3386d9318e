"""Expected: a member with a damaged Raft log fails at start-up, or sets `nestsig_store_damaged`
once it has met the damage.

Trigger: one bit changes in each older segment of a stopped member's log, whose entries a lagging
member still needs. With `--control` no file changes.
"""

from pathlib import Path

from support.api import is_signed
from support.assertions import IS_CONTROL, check_promise, known_issue, require
from support.cluster import create_two_signer_cluster
from support.concurrency import wait_until
from support.config import get_store_directory
from support.processes import (
    find_leader_index,
    is_ready,
    read_metric,
    restart_with_log,
    stop_process,
)


def list_segments(member):
    return sorted((get_store_directory(member) / "raft-log").glob("*.log"))


@known_issue
def test_corrupt_old_log_segment_is_unreported():
    with create_two_signer_cluster("--coordinators", 3, "--erasure-purge-delay-s", 1) as cluster:
        damaged, intact, lagging = cluster.find_processes("coordinator")
        stop_process(lagging)
        first_index = len(list_segments(damaged)) + 1
        has_segments = wait_until(
            lambda: is_signed(cluster) and len(list_segments(damaged)) > first_index + 5, 30
        )
        require(has_segments, "the log has too few segments")
        stop_process(damaged)
        for path in () if IS_CONTROL else list_segments(damaged)[first_index:-3]:
            content = bytearray(path.read_bytes())
            content[-1] ^= 1
            path.write_bytes(content)
        child = restart_with_log(cluster, damaged)

        def has_met_damage():
            log = (Path(damaged["data_dir"]) / "process.log").read_text()
            return child.poll() is not None or "is corrupt" in log

        # Only a leader reads its log for another member.
        for _ in range(15):
            wait_until(lambda: has_met_damage() or (is_ready(damaged) and is_ready(intact)), 20)
            if has_met_damage() or find_leader_index([damaged]) == 0:
                break
            stop_process(intact)
            restart_with_log(cluster, intact)
        restart_with_log(cluster, lagging)
        wait_until(lambda: has_met_damage() or is_ready(lagging), 20)
        require(IS_CONTROL or has_met_damage(), "the member has not read a damaged frame")

        def is_reported():
            return child.poll() is not None or read_metric(damaged, "nestsig_store_damaged")

        check_promise(
            not has_met_damage() or wait_until(is_reported, 5),
            "the member has started and met a corrupt frame, but nestsig_store_damaged is 0",
        )
