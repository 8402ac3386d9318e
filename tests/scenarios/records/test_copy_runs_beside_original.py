"""Expected (promise 3): of two coordinators on different copies of a store, only one signs an ID.

The copy has links with a round trip of 900 ms to two store witnesses. In the variant `recovered`,
it has a new audit key instead. `store recover` refuses it while the original serves, and then runs
while the original is paused. In `old_witnesses` it runs while the original serves, which witnesses
of ceed05a4 do not report. With `--control`, the copy has neither the delay nor the new key.
"""

import secrets
import shutil
import signal
import tomllib
from pathlib import Path

import pytest

from support.api import create_uuid7
from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.commands import BINARY, find_release
from support.concurrency import wait_until
from support.config import get_config_path, get_listen_address, replace_text
from support.link_proxy import LinkProxy
from support.processes import restart_with_log
from support.recovery import recover_store, try_recover_store
from support.store_witnesses import find_store_witnesses, signal_processes, start_processes
from support.tcp_proxy import find_free_port

OLD_BINARY = find_release("ceed05a4")
NEEDS_RELEASE = pytest.mark.skipif(not OLD_BINARY, reason="needs ceed05a4")


def copy_coordinator(cluster, original):
    directory = shutil.copytree(original["data_dir"], Path(cluster.directory.name) / "copy")
    config_path = directory / "config.toml"
    config = tomllib.loads(config_path.read_text())
    for address in (config["grpc_listen"], config["node"]["metrics_listen"], config["http_listen"]):
        new_address = f"127.0.0.1:{find_free_port()}"
        replace_text(config_path, f'"{address}"', f'"{new_address}"')
    cluster.info["coordinators"].append({"http_url": f"https://{new_address}"})
    return {"data_dir": str(directory), "command": [BINARY, "coordinator", "--config", config_path]}


@pytest.mark.parametrize(
    "variant", ["distant", "recovered", pytest.param("old_witnesses", marks=NEEDS_RELEASE)]
)
def test_copy_runs_beside_original(variant):
    cluster = create_two_signer_cluster()
    if variant == "old_witnesses":
        cluster.command[0] = OLD_BINARY
    with cluster:
        [original] = cluster.find_processes("coordinator")
        cluster.kill_process(original)
        original["command"][0] = BINARY
        copy = copy_coordinator(cluster, original)
        start_processes(cluster, [original])
        earlier_id = create_uuid7()
        require("signature" in cluster.sign(earlier_id, "t", b"pay alice"), "no signature")
        if variant == "distant":
            proxy = LinkProxy(cluster)
            addresses = map(get_listen_address, find_store_witnesses(cluster)[:2])
            links = [proxy.route_link(copy, address) for address in addresses]
            proxy.set_mode(links, "pass", 0 if IS_CONTROL else 450)
        elif not IS_CONTROL:
            get_config_path(copy).with_name("audit.key").write_text(secrets.token_hex(32))
        if variant == "old_witnesses":
            recover_store(copy)
        elif variant == "recovered":
            status, output = try_recover_store(copy)
            is_refused = status != 0 and "one that serves from a current store" in output
            check_promise(is_refused, f"expected a refusal for the serving original: {output}")
            check_promise("signature" in cluster.sign(create_uuid7(), "t", b"m"), output)
            signal_processes([original], signal.SIGSTOP)
            recover_store(copy)
            signal_processes([original], signal.SIGCONT)
        restart_with_log(cluster, copy)
        signer_indexes = set()

        def is_signed_twice():
            session_id = create_uuid7()
            indexes = {i for i in (0, 1) if "signature" in cluster.sign(session_id, "t", b"m", i)}
            signer_indexes.update(indexes)
            return len(indexes) == 2 or "signature" in cluster.sign(earlier_id, "t", b"pay bob", 1)

        check_promise(not wait_until(is_signed_twice, 8), "an ID has a signature from each copy")
        expected = {0 if variant == "distant" else 1}
        check_promise(signer_indexes == expected, f"coordinators {signer_indexes} have signed")
