"""Expected (docs/replication.md): a member with a full disk still returns recorded answers. Only a
key whose write was in progress answers `outcome_unknown`.

The leader confirms a session, and both followers' disks fill before they apply its commit. The
leader keeps running, 100 ms from the followers. With `--control`, they apply the commit first.
"""

import errno
import time

from support.api import get_error_code
from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.concurrency import wait_until
from support.config import get_listen_address, set_store_options
from support.disk_faults import FaultyDisk
from support.link_proxy import LinkProxy
from support.processes import is_ready, read_metric, wait_for_leader

LINK_DELAY_MS = 100
# Delays the commit, and with it the followers' notice of it.
SYNC_DELAY_MS = 250
# Exceeds the interval at which a full member polls the witnesses.
OBSERVATION_S = 4


def test_lagging_quorum_withholds_confirmed_record():
    with create_two_signer_cluster("--coordinators", 3) as cluster:
        members = cluster.find_processes("coordinator")
        disks = [FaultyDisk(cluster, member) for member in members]
        addresses = [get_listen_address(member) for member in members]
        proxy, links = LinkProxy(cluster), {}
        for source, member in enumerate(members):
            disks[source].stop_process()
            set_store_options(member, election_timeout_ms=2000)
            for target in set(range(3)) - {source}:
                links[source, target] = proxy.route_link(member, addresses[target])
        for disk in disks:
            disk.start_process()
        leader = wait_for_leader(members)
        followers = [index for index in range(3) if index != leader]
        leader_links = [address for pair, address in links.items() if leader in pair]

        def is_signed(session_id):
            return "signature" in cluster.sign(session_id, "t", b"m", leader)

        def get_outcome(session_id):
            answer = cluster.send_request("GET", f"/v1/sessions/{session_id}", None, followers[0])
            return get_error_code(answer) or "signature"

        def read_applied_indexes():
            return [read_metric(member, "nestsig_raft_applied_index") for member in members]

        def is_idle():
            indexes = read_applied_indexes()
            time.sleep(1.5)
            return len({*indexes, *read_applied_indexes()}) == 1

        require(wait_until(lambda: is_signed("old"), 10), "no signature")
        proxy.set_mode(leader_links, "pass", LINK_DELAY_MS)
        require(wait_until(is_idle, 15), "the store is not idle")
        for disk in disks:
            disk.set_faults(sync_delay_ms=SYNC_DELAY_MS, path_filter="raft-log")
        require(wait_until(lambda: is_signed("latest"), 10), "no signature")
        if IS_CONTROL:
            require(wait_until(is_idle, 15), "the store is not idle")
        for index in followers:
            disks[index].set_faults(write_errno=errno.ENOSPC, is_full=True)
        require(
            wait_until(lambda: not is_signed("later") and not any(map(is_ready, members)), 15),
            "a member is ready",
        )

        # The follower must first learn of the witnesses' latest checkpoint.
        end_time = time.monotonic() + OBSERVATION_S
        wait_until(lambda: get_outcome("old") != "signature" or time.monotonic() > end_time, 15)
        applied_indexes = read_applied_indexes()
        check_promise(
            wait_until(lambda: get_outcome("old") == get_outcome("latest") == "signature", 15),
            f"the confirmed sessions answer {get_outcome('old')} and {get_outcome('latest')}; "
            f"the applied indexes are {applied_indexes}",
        )
