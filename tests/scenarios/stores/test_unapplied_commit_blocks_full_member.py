"""Expected (docs/replication.md): a member with a full disk returns recorded answers without a
leader. Only a key whose own write was in progress answers `outcome_unknown`.

One member's disk is full. The leader confirms a session, and crashes before the third member learns
that the session's record is committed. A slow link and sync widen that interval. With
`--control`, the leader crashes after the third member has applied the record.
"""

import errno
import time

from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.concurrency import wait_until
from support.config import get_listen_address, set_store_options
from support.disk_faults import FaultyDisk
from support.link_proxy import LinkProxy
from support.processes import is_ready, read_metric, wait_for_leader

LINK_DELAY_MS = 60
# Delays the commit, and with it the third member's notice of it.
SYNC_DELAY_MS = 180
# Exceeds the interval at which a full member polls the witnesses.
OBSERVATION_S = 6


def test_unapplied_commit_blocks_full_member():
    with create_two_signer_cluster("--coordinators", 3) as cluster:
        members = cluster.find_processes("coordinator")
        disks = [FaultyDisk(cluster, member) for member in members]
        addresses = [get_listen_address(member) for member in members]
        proxies, links = [LinkProxy(cluster) for _ in members], {}
        for source, member in enumerate(members):
            disks[source].stop_process()
            set_store_options(member, election_timeout_ms=2000)
            for target in set(range(3)) - {source}:
                links[source, target] = proxies[source].route_link(member, addresses[target])
        for disk in disks:
            disk.start_process()
        leader = wait_for_leader(members)
        full, healthy = (index for index in range(3) if index != leader)

        def is_signed(session_id):
            return "signature" in cluster.sign(session_id, "t", b"m", leader)

        def get_old_session():
            return cluster.send_request("GET", "/v1/sessions/old", None, full)

        def read_applied_index(index):
            return read_metric(members[index], "nestsig_raft_applied_index")

        require(wait_until(lambda: is_signed("old"), 10), "no signature")
        disks[full].set_faults(write_errno=errno.ENOSPC, is_full=True)
        require(wait_until(lambda: is_signed("second"), 10), "no signature")
        require(wait_until(lambda: not is_ready(members[full]), 10), "the full member is ready")
        require(wait_until(lambda: "signature" in get_old_session(), 10), "no lookup succeeds")

        proxies[leader].set_mode([links[leader, healthy]], "pass", LINK_DELAY_MS)
        disks[leader].set_faults(sync_delay_ms=SYNC_DELAY_MS, path_filter="raft-log")
        require(wait_until(lambda: is_signed("latest"), 10), "no signature")
        if IS_CONTROL:
            proxies[leader].set_mode([links[leader, healthy]], "pass")
            disks[leader].set_faults()
            require(wait_until(lambda: is_signed("undelayed"), 10), "no signature")
            require(
                wait_until(lambda: read_applied_index(healthy) == read_applied_index(leader), 10),
                "the third member does not apply the record",
            )
        # The leader's machine fails, and its messages in transit are lost.
        proxies[leader].process.kill()
        disks[leader].stop_process()

        end_time = time.monotonic() + OBSERVATION_S
        wait_until(lambda: "signature" not in get_old_session() or time.monotonic() > end_time, 15)
        check_promise(
            wait_until(lambda: "signature" in get_old_session(), 15),
            f"a lookup of an old session answers {get_old_session()}",
        )
        answer = cluster.send_request("GET", "/v1/sessions/latest", None, full)
        check_promise("signature" in answer, f"a lookup of the latest session answers {answer}")
