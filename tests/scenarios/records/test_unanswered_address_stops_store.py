"""Fault: a reload leaves a coordinator on PostgreSQL with only devices as children, and one of them
has a spare address that has never answered.

Expected: their tree signs. With `--control`, there is no spare address.
"""

import contextlib
import re
import shutil
import tempfile
from pathlib import Path

from support.api import can_sign
from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import Cluster, write_topology
from support.config import get_config_path, get_listen_address
from support.devices import replace_with_device
from support.postgres import start_on_new_store, start_server
from support.processes import get_process, reload_config
from support.tcp_proxy import find_free_port


def test_unanswered_address_stops_store() -> None:
    topology = write_topology(list("abcd"), {}, {"t": ["a", "b"], "u": ["c", "d"]})
    with (
        Cluster(topology) as cluster,
        tempfile.TemporaryDirectory() as directory,
        contextlib.ExitStack() as stack,
    ):
        shutil.chown(directory, "postgres")
        port, _ = start_server(cluster, stack, Path(directory) / "primary")
        [coordinator] = start_on_new_store(cluster, [[port]])
        for name in "ab":
            replace_with_device(cluster, get_process(cluster, name))
        text = get_config_path(coordinator).read_text()
        if not IS_CONTROL:
            address = f'"{get_listen_address(get_process(cluster, "b"))}"'
            text = text.replace(address, f'{address}, "127.0.0.1:{find_free_port()}"')
            require(reload_config(coordinator, text), "the spare address is rejected")
        for tree in "tu":
            cluster.wait_until_signing(tree, 30)
        text = re.sub(r"(?m)^u = .*\n", "", text)
        text = re.sub(r'(?ms)^\[\[children\]\]\nname = "[cd]".*?(?=^\[|\Z)', "", text)
        require(reload_config(coordinator, text), "the reload has failed")
        for name in "cd":
            cluster.kill_process(get_process(cluster, name))
        check_promise(can_sign(cluster, 15), "the healthy tree signs nothing")
