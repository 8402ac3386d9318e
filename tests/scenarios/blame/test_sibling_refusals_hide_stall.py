"""The signer `a` refuses the reservations of tree `t` for its full quota, while `b` is paused.
Tree `u` has `b` and `c`.

Expected: a stall rejects nothing, so every reservation of `u` names `b`, and none is `overloaded`.
With `--control`, no reservation of `t` is sent.
"""

import asyncio
import os
import signal

from support.api import count_answers, describe_answer
from support.assertions import IS_CONTROL, check_promise, require
from support.channels import reserve_nonce
from support.cluster import Cluster, write_topology
from support.config import get_config_path, replace_text
from support.http2 import create_clients, send_at_rate
from support.processes import get_process, restart_and_wait


async def send_reservations(cluster, tree, rate, duration_s):
    [client] = create_clients(cluster)
    requests = [
        ("PUT", f"/v1/nonces/{tree}{index}", {"tree": tree, "channel": 1})
        for index in range(rate * duration_s)
    ]
    return count_answers(await send_at_rate(client, rate, requests))


async def run_load(cluster):
    refused = [] if IS_CONTROL else [send_reservations(cluster, "t", 100, 5)]
    answers, *_ = await asyncio.gather(send_reservations(cluster, "u", 300, 3), *refused)
    return answers


def test_sibling_refusals_hide_stall() -> None:
    topology = write_topology(list("abc"), {}, {"t": ["a", "b"], "u": ["b", "c"]})
    with Cluster(topology, "--allow-counterparty", "--reserved-nonces", 5000) as cluster:
        signer = get_process(cluster, "a")
        replace_text(get_config_path(signer), "reserved = 5000", "reserved = 1")
        restart_and_wait(cluster, signer)
        cluster.wait_until_signing("t")
        answers = [describe_answer(reserve_nonce(cluster, f"n{index}")) for index in range(2)]
        require(answers == ["ok", "failed a:quota_exceeded"], f"{answers=}")
        os.kill(get_process(cluster, "b")["pid"], signal.SIGSTOP)
        answers = asyncio.run(run_load(cluster))
    check_promise(all(" b:" in answer for answer in answers), f"{answers=}")
