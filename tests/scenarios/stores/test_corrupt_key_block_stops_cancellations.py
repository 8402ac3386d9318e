"""Expected: a corrupt block of keys hides only the cancellations in its own key range.

Two runs of a coordinator each release a nonce whose holder is unreachable. The last block of the
first run's keys is corrupt. The next run must still cancel both nonces, whose records precede it.
With `--control`, no byte changes.
"""

import asyncio
import re

from support.api import count_answers, create_uuid7, describe_answer
from support.assertions import IS_CONTROL, check_promise, require
from support.channels import reserve_nonces
from support.cluster import create_two_signer_cluster
from support.concurrency import wait_until
from support.config import get_store_directory
from support.http2 import create_clients, send_at_rate
from support.link_proxy import LinkProxy
from support.processes import read_metric, restart_and_wait, restart_with_log

RESERVED_NONCES = r'nestsig_issued_nonces\{.*kind="reserved"'
# Their keys fill more than a block of 16 KiB, after those of the nonces.
SESSION_COUNT = 400


def read_data_size(table):
    """Return the property `rocksdb.data.size` of `table`, which is a varint."""
    # Its name shares 13 bytes with the previous one, and has 4 more.
    [digits] = re.findall(rb"\x0d\x04.size([\x80-\xff]*[\x00-\x7f])", table)
    return sum((digit & 0x7F) << 7 * index for index, digit in enumerate(digits))


def test_corrupt_key_block_stops_cancellations() -> None:
    with create_two_signer_cluster("--allow-counterparty", "--signer-replicas", 2) as cluster:
        [coordinator], proxy = cluster.find_processes("coordinator"), LinkProxy(cluster)
        directory = get_store_directory(coordinator)
        holder, other = cluster.find_processes("signer", "a")
        link = proxy.route_child(coordinator, holder)
        cluster.kill_process(other)
        cluster.wait_until_signing("t")
        nonce_ids = ["first", "second"]
        reserve_nonces(cluster, "t", nonce_ids)
        require(read_metric(holder, RESERVED_NONCES) == 2, "a.0 is not the holder")
        cluster.restart_process(other)
        proxy.set_mode([link], "refuse")
        restart_and_wait(cluster, coordinator)

        tables = []
        session_ids = []
        for nonce_id in nonce_ids:
            answer = describe_answer(cluster.send_request("DELETE", f"/v1/nonces/{nonce_id}"))
            require(answer == "released", f"the release answers {answer}")
            cluster.wait_until_signing("t")
            body = {"tree": "t", "message": "00", "timeout_ms": 20000}
            session_ids.append([f"{create_uuid7()}-{create_uuid7()}" for _ in range(SESSION_COUNT)])
            requests = [("PUT", f"/v1/sessions/{id_}", body) for id_ in session_ids[-1]]
            [client] = create_clients(cluster)
            answers = asyncio.run(send_at_rate(client, 800, requests))
            require(all("signature" in answer for answer in answers), f"{count_answers(answers)}")
            # The start writes the previous run's keys to one table file.
            restart_and_wait(cluster, coordinator)
            paths = directory.glob("*.sst")
            tables.append(max(path for path in paths if b"namerecords" in path.read_bytes()))

        cluster.kill_process(coordinator)
        if not IS_CONTROL:
            path = tables[0]
            content = bytearray(path.read_bytes())
            content[read_data_size(content) - 10] ^= 1
            path.write_bytes(content)
            # A compaction that meets the block leaves this file, without which the start fails.
            path.with_suffix(".damaged").touch()
        require(read_metric(holder, RESERVED_NONCES) == 2, "a.0 has received a cancellation")
        proxy.set_mode([link], "pass")
        restart_with_log(cluster, coordinator)
        check_promise(
            wait_until(lambda: read_metric(holder, RESERVED_NONCES) == 0, 20),
            f"a.0 holds {read_metric(holder, RESERVED_NONCES)} nonces",
        )
        lookup = cluster.send_request("GET", f"/v1/sessions/{max(session_ids[0])}")
        require(("signature" in lookup) == IS_CONTROL, f"the block's last key answers {lookup}")
