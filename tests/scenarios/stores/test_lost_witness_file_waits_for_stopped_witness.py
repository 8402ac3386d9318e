"""Expected: a store witness that has lost its `checkpoint_file` rejoins by itself while a quorum of
the others runs, so that six witnesses still tolerate the loss of one site (docs/storage.md).

One of six witnesses is down. A witness of another site restarts without its file, and runs for 10 s
beside the four intact ones. Then the rest of the first site fails, and four witnesses still run.
With `--control`, the first witness stays up until its site fails.
"""

import signal

from support.api import can_sign, describe_answer
from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.concurrency import wait_until
from support.processes import read_metric, stop_process
from support.store_witnesses import (
    find_store_witnesses,
    get_state_path,
    start_processes,
    wait_for_witnesses,
)


def test_lost_witness_file_waits_for_stopped_witness():
    with create_two_signer_cluster("--store-witnesses", 6) as cluster:
        [coordinator], witnesses = (
            cluster.find_processes("coordinator"),
            find_store_witnesses(cluster),
        )
        failing_site, emptied = witnesses[:2], witnesses[2]
        wait_for_witnesses(coordinator, 6)
        require("signature" in cluster.sign("recorded", "t", b"m"), "the first session failed")
        if not IS_CONTROL:
            stop_process(failing_site[0], signal.SIGKILL)

        stop_process(emptied, signal.SIGKILL)
        get_state_path(emptied).unlink()
        start_processes(cluster, [emptied])
        cluster.wait_until_signing("t")
        pattern = f'nestsig_store_witness_up.*"{emptied["name"]}"'
        has_rejoined = wait_until(lambda: read_metric(coordinator, pattern) == 1, 10)
        cluster.wait_until_signing("t")

        for witness in failing_site:
            if witness["pid"]:
                stop_process(witness, signal.SIGKILL)
        has_signed = can_sign(cluster, 10)
        lookup = cluster.send_request("GET", "/v1/sessions/recorded")
        check_promise(
            has_rejoined and has_signed,
            f"the witness has rejoined within 10 s: {has_rejoined}; with four of six witnesses "
            f"running, a session is signed within 10 s: {has_signed}, and a lookup answers "
            f"{describe_answer(lookup)}: {lookup.get('error', {}).get('message')}",
        )
