"""After a burst, an idle coordinator must not keep a small quota of pooled nonces from its peers: a
session at another coordinator with a timeout of 300 ms is signed. The control has the same load and
the default quota.
"""

import collections
import json
import time
from pathlib import Path

import pytest

from support.api import can_sign
from support.assertions import IS_CONTROL, check_promise, require
from support.bench import count_outcomes, finish_bench, start_bench
from support.cluster import create_two_signer_cluster
from support.config import get_config_path, replace_text
from support.processes import restart_with_log

pytestmark = pytest.mark.under_load


def test_idle_pool_delays_peer():
    with create_two_signer_cluster("--coordinators", 3) as cluster:
        [signer] = cluster.find_processes("signer", "a")
        cluster.kill_process(signer)
        replace_text(
            get_config_path(signer),
            "pooled = 65536",
            "pooled = 65536" if IS_CONTROL else "pooled = 256",
        )
        restart_with_log(cluster, signer)
        require(can_sign(cluster, 10), "the signer did not restart")
        cluster_file = Path(cluster.directory.name) / "first.json"
        cluster_file.write_text(
            json.dumps({**cluster.info, "coordinators": cluster.info["coordinators"][:1]})
        )
        peer_file = cluster_file.with_name("peer.json")
        peer_file.write_text(
            json.dumps({**cluster.info, "coordinators": cluster.info["coordinators"][1:2]})
        )
        outcomes, latencies_ms = collections.Counter(), []
        for _ in range(3):
            time.sleep(3)
            peer_bench = start_bench(
                cluster, "t", 200, 4, "--timeout-ms", 300, cluster_file=peer_file
            )
            finish_bench(
                start_bench(cluster, "t", 4000, 2, "--burst-size", 1000, cluster_file=cluster_file)
            )
            history = finish_bench(peer_bench)
            outcomes.update(count_outcomes(history))
            latencies_ms += [entry["latency_ms"] for entry in history]
    check_promise(
        set(outcomes) == {"signed"},
        f"sessions at the peer: {dict(outcomes)}, longest {max(latencies_ms):.0f} ms",
    )
