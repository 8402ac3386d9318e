"""Starting a running signer again must fail, and lose no reservation. nestsig's signer exits
because its address is in use.

The signer `a` is examples/python-signer. Its command is run a second time, and its link then
reconnects 10 times. The first process never stops, so the reservation must stay `live`. With
`--control`, the command is not run again.
"""

import time

from support.api import describe_answer
from support.assertions import IS_CONTROL, check_promise, require
from support.channels import reserve_nonce
from support.cluster import create_two_signer_cluster
from support.devices import replace_with_device
from support.link_proxy import LinkProxy
from support.processes import get_process


def test_second_device_shares_port():
    with create_two_signer_cluster("--allow-counterparty") as cluster:
        device, proxy = get_process(cluster, "a"), LinkProxy(cluster)
        replace_with_device(cluster, device)
        link = proxy.route_child(cluster.find_processes("coordinator")[0], device)
        time.sleep(1)
        cluster.wait_until_signing("t")
        require("public_nonce" in reserve_nonce(cluster, "n0"), "the reservation failed")
        if not IS_CONTROL:
            cluster.spawn(device["command"])
        for _ in range(10):
            time.sleep(1.2)
            proxy.set_mode([link], "reset")
            cluster.wait_until_signing("t")
            state = describe_answer(cluster.send_request("GET", "/v1/nonces/n0"))
    check_promise(state == "live", f"the reservation is {state}")
