"""Fault: a reload decides again the requests that wait for the approver, but not those that wait
for the witness. Seconds after the reload has finished, the signer releases a partial signature that
its policy or its enrollments forbid. Only a freeze stops it.

Expected (docs/policy.md, docs/configuration.md): once SIGHUP has applied a restriction, the signer
releases nothing that breaks it. Trigger: the signer's link to its witness stalls during a session
with a reserved nonce. The owner (1) excludes the channel, or (2) leaves the tree, and the link
recovers 2 s after the reload. With `--control` the owner sets `frozen = true` instead.
"""

import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from support.api import open_connection, send_call, verify_signature
from support.assertions import IS_CONTROL, check_promise, require
from support.channels import build_completion, reserve_nonces
from support.cluster import create_two_signer_cluster
from support.concurrency import wait_until
from support.config import get_config_path
from support.processes import read_metric, reload_process, set_policy
from support.tcp_proxy import TcpProxy, parse_port


def exclude_channel(signer):
    set_policy(signer, 'kind = "rules"\nchannels = [{ first = 100, last = 200 }]')


def leave_tree(signer):
    (Path(signer["data_dir"]) / "enrollments.jsonl").write_text("")
    require(reload_process(signer), "the reload failed")


def freeze_signer(signer):
    set_policy(signer, 'kind = "allow-all"\nfrozen = true')


def is_signed_after(restrict_signer):
    with create_two_signer_cluster("--allow-counterparty") as cluster:
        [signer] = cluster.find_processes("signer", "a")
        text = get_config_path(signer).read_text().rpartition("[[witnesses]]")[0]
        [witness] = tomllib.loads(text)["witnesses"]
        proxy = TcpProxy(parse_port(witness["address"]))
        get_config_path(signer).write_text(text.replace(witness["address"], proxy.address))
        require(reload_process(signer), "the reload failed")
        cluster.wait_until_signing("t")
        body, output_key = build_completion(
            "t", 1, "nonce", reserve_nonces(cluster, "t", ["nonce"])["nonce"], timeout_ms=15_000
        )
        request_count = read_metric(signer, "nestsig_signer_requests_total")
        proxy.set_mode("stall")
        answer = ThreadPoolExecutor(1).submit(
            send_call, open_connection(cluster), "PUT", "/v1/counterparty-sessions/session", body
        )
        wait_until(lambda: read_metric(signer, "nestsig_signer_requests_total") > request_count, 1)
        time.sleep(0.1)
        restrict_signer(signer)
        time.sleep(2)
        proxy.set_mode("forward")
        return verify_signature(output_key, bytes.fromhex(body["message"]), answer.result())


def test_narrowed_policy_releases_waiting_signature():
    names = [
        function.__name__
        for function in ([freeze_signer] if IS_CONTROL else [exclude_channel, leave_tree])
        if is_signed_after(function)
    ]
    check_promise(
        not names,
        f"the signer released a forbidden signature 2 s after the reload of {', '.join(names)}",
    )
