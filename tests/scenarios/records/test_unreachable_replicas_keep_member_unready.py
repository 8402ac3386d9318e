"""Expected: a member signs while it reaches one replica of each signer, and a quorum of witnesses.

Every process restarts. The first replica of each signer and one store witness start 5 s after the
others, and one member can never reach them. With `--control`, that member restarts once more.
"""

import time
import uuid

from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.concurrency import wait_until
from support.config import get_listen_address
from support.link_proxy import LinkProxy
from support.processes import get_process, restart_with_log
from support.store_witnesses import find_store_witnesses


def test_unreachable_replicas_keep_member_unready() -> None:
    with create_two_signer_cluster("--coordinators", 3, "--signer-replicas", 2) as cluster:
        proxy, member = LinkProxy(cluster), cluster.find_processes("coordinator")[2]
        late = [get_process(cluster, "a"), get_process(cluster, "b")]
        late.append(find_store_witnesses(cluster)[0])
        require("signature" in cluster.sign("before", "t", b"m", 2), "no signature")
        processes = cluster.info["processes"]
        for process in processes:
            cluster.kill_process(process)
        addresses = [proxy.route_link(member, get_listen_address(process)) for process in late]
        proxy.set_mode(addresses, "refuse")
        for process in processes:
            if process not in late:
                restart_with_log(cluster, process)
        time.sleep(5)
        for process in late:
            restart_with_log(cluster, process)
        cluster.wait_until_signing("t")
        if IS_CONTROL:
            cluster.kill_process(member)
            restart_with_log(cluster, member)

        def is_member_signing():
            require("signature" in cluster.sign(uuid.uuid4().hex, "t", b"m"), "a peer fails")
            return "signature" in cluster.sign("after", "t", b"m", 2)

        check_promise(wait_until(is_member_signing, 20), "the member does not sign")
