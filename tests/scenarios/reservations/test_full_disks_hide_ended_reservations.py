"""When all members' disks are full, recorded answers must still be returned (docs/replication.md,
Faults).

That includes the final state of a reservation, a repeated release, and the repeat that has
completed a cooperative close. Each call must get the answer that it got before. With `--control`,
the disks stay writable.
"""

import errno
import functools
import time

from support.api import describe_answer, get_error_code, send_long_request
from support.assertions import IS_CONTROL, check_promise, require
from support.channels import create_completions, create_counterparty_request
from support.cluster import create_two_signer_cluster
from support.concurrency import wait_until
from support.disk_faults import FaultyDisk
from support.musig import Counterparty


def test_full_disks_hide_ended_reservations():
    with create_two_signer_cluster("--allow-counterparty", "--coordinators", 3) as cluster:
        disks = [FaultyDisk(cluster, process) for process in cluster.find_processes("coordinator")]
        for disk in disks:
            disk.stop_process()
        time.sleep(1)
        for disk in disks:
            disk.start_process()
        cluster.wait_until_signing("t", 20)
        send_request = functools.partial(send_long_request, cluster)
        send_request(
            "PUT", "/v1/counterparty-sessions/commitment", create_completions(cluster, 2)[0]
        )
        counterparty = Counterparty()
        close_body = create_counterparty_request()
        close_body["counterparty_nonce"] = b"".join(counterparty.nonce).hex()
        public_nonce = send_request("PUT", "/v1/counterparty-sessions/close", close_body)[
            "public_nonce"
        ]
        funding_key = send_request("GET", "/v1/trees/t/funding-key?channel=1")["funding_key"]
        close_body["counterparty_partial_signature"] = counterparty.compute_partial_signature(
            *map(bytes.fromhex, (funding_key, public_nonce, close_body["message"]))
        ).hex()
        calls = [
            ("PUT", "/v1/counterparty-sessions/close", close_body),
            ("DELETE", "/v1/nonces/n1"),
            ("GET", "/v1/nonces/n1"),
            ("GET", "/v1/nonces/n0"),
        ]
        expected_answers = [send_request(*call) for call in calls]
        require(not any(map(get_error_code, expected_answers)), f"{expected_answers}")
        time.sleep(1)
        if not IS_CONTROL:
            for disk in disks:
                disk.set_faults(write_errno=errno.ENOSPC, is_full=True)
            require("error" in cluster.sign("new", "t", b""), "a session was signed on full disks")
            time.sleep(6)
        require(
            wait_until(lambda: "signature" in send_request("GET", "/v1/sessions/close"), 10),
            "GetSession does not return the signature",
        )
        failures = [
            f"{call[0]} {call[1]}: {describe_answer(answer)}"
            for call, expected in zip(calls, expected_answers, strict=True)
            if (answer := send_request(*call)) != expected
        ]
    print(f"{len(failures)} of {len(calls)} recorded answers are not returned", *failures, sep="; ")
    check_promise(not failures, f"{failures=}")
