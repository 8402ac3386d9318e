"""Fault: a reload removes the last children that are nestsig's own signers. The remaining tree
consists of devices, and one of them has a spare address that has never answered.

Expected: that tree signs. With `--control`, there is no spare address.
"""

import re

from support import devices
from support.api import can_sign, describe_answer
from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import Cluster, write_topology
from support.config import get_config_path, get_listen_address
from support.processes import reload_config
from support.tcp_proxy import find_free_port


def test_removed_holders_stop_devices() -> None:
    topology = write_topology(list("abcd"), {}, {"t": ["a", "b"], "u": ["c", "d"]})
    with Cluster(topology) as cluster:
        [coordinator] = cluster.find_processes("coordinator")
        for name in "ab":
            [device] = cluster.find_processes("signer", name)
            devices.replace_with_device(cluster, device)
        config = get_config_path(coordinator).read_text()
        if not IS_CONTROL:
            address = f'"{get_listen_address(device)}"'
            config = config.replace(address, f'{address}, "127.0.0.1:{find_free_port()}"')
            require(reload_config(coordinator, config), "the spare address is rejected")
        for tree in "tu":
            cluster.wait_until_signing(tree)
        config = re.sub(r"(?m)^u = .*\n", "", config)
        config = re.sub(r'(?ms)^\[\[children\]\]\nname = "[cd]".*?(?=^\[|\Z)', "", config)
        require(reload_config(coordinator, config), f"the reload failed: {config}")
        for name in "cd":
            cluster.kill_process(cluster.find_processes("signer", name)[0])
        check_promise(
            can_sign(cluster, 15),
            f"the healthy tree answers {describe_answer(cluster.sign('payment', 't', b'm'))}",
        )
