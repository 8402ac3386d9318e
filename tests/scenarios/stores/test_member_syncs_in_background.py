"""Fault: the syncs of one file of a member fail under load: the write-ahead log of its records, its
Raft log, or the watermark of that. A commit waits only for the Raft log.

Expected: the member syncs its records' log long before a flush, which would otherwise delay every
commit. Each failed sync stops the member, which reopens its files, catches up and has every record.
"""

import errno
from pathlib import Path

import pytest

from support.assertions import IS_CONTROL, check_promise, require
from support.bench import sign_at_least
from support.cluster import create_two_signer_cluster
from support.concurrency import wait_until
from support.config import get_store_directory
from support.disk_faults import FaultyDisk
from support.processes import is_ready, wait_for_leader

pytestmark = pytest.mark.under_load

# Their records exceed 1 MiB, and fill less than a tenth of a memtable.
SESSION_COUNT = 6000


def test_member_syncs_in_background() -> None:
    with create_two_signer_cluster("--coordinators", 3) as cluster:
        members = cluster.find_processes("coordinator")
        member, disk = members[2], FaultyDisk(cluster, members[2])
        disk.stop_process()
        disk.start_process()
        require(wait_until(lambda: all(map(is_ready, members)), 20), "a member is not ready")
        wait_for_leader(members)

        def count_stops() -> int:
            return (Path(member["data_dir"]) / "process.log").read_text().count("member stopped;")

        for path_filter, session_count in (
            (f"{get_store_directory(member).name}/0", SESSION_COUNT),
            ("NESTSIG_LOG_WATERMARK", 1),
            ("raft-log/0", 1),
        ):
            stop_count = count_stops()
            disk.set_faults(sync_errno=0 if IS_CONTROL else errno.EIO, path_filter=path_filter)
            entries = sign_at_least(cluster, session_count, min(100 * session_count, 3500), 2)
            has_stopped = IS_CONTROL or wait_until(lambda old=stop_count: count_stops() > old, 10)
            check_promise(has_stopped, f"the member continues without a sync of {path_filter}")
            disk.set_faults()
            for entry in (entries[0], entries[-1]):

                def has_record(entry: dict[str, str] = entry) -> bool:
                    path = f"/v1/sessions/{entry['session_id']}"
                    answer = cluster.send_request("GET", path, None, 2)
                    return is_ready(member) and answer.get("signature") == entry["signature"]

                check_promise(wait_until(has_record, 20), f"{path_filter}: a record is missing")
