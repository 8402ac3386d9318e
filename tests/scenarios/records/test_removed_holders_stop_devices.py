"""Fault: a reload removes the last children that keep bookmarks. The remaining tree consists of
devices without that capability, and one of them has a spare address that has never answered.

Expected (H10; docs/storage.md, Bookmarks): answers rely on `bookmark_file`, as they do after a
restart with the same configuration. With `--control`, there is no spare address.
"""

import re
import shutil
from pathlib import Path
from unittest.mock import patch

from support import devices
from support.api import can_sign, describe_answer
from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import Cluster, write_topology
from support.config import get_config_path, get_listen_address, replace_text
from support.processes import reload_config
from support.tcp_proxy import find_free_port


def test_removed_holders_stop_devices() -> None:
    topology = write_topology(list("abcd"), {}, {"t": ["a", "b"], "u": ["c", "d"]})
    with Cluster(topology) as cluster:
        [coordinator] = cluster.find_processes("coordinator")
        source = Path(devices.DEVICE_COMMAND[-1]).parent
        directory = shutil.copytree(source, Path(cluster.directory.name) / "device")
        replace_text(directory / "capabilities.py", "(0b11)", "(0b01)")
        command = [*devices.DEVICE_COMMAND[:-1], str(directory / "signer.py")]
        with patch.object(devices, "DEVICE_COMMAND", command):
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
