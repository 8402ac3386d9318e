"""Fault: a command block of the manual that no guide's test follows does not work as written.

Expected: the blocks for the channel service, the load generator, audit logs, a freeze, a cordon,
store backups and an accepted loss each have their effect on a running cluster.
"""

import json
import os
import re
import subprocess
from pathlib import Path

from support.assertions import check_promise
from support.cluster import Cluster, write_topology
from support.commands import BINARY, REPOSITORY
from support.concurrency import wait_until
from support.config import append_text, get_config_path
from support.processes import restart_and_wait, stop_process


def read_block(page: str, text: str) -> str:
    """Return the only shell block of `page` that contains `text`."""
    blocks = re.findall(r"(?s)```sh\n(.*?)```", (REPOSITORY / "docs" / page).read_text())
    [block] = [block for block in blocks if text in block]
    return block


def test_manual_command_blocks() -> None:
    topology = write_topology(["a", "b", "c"], {"pair": ["b", "c"]}, {"custody": ["a", "pair"]})
    with Cluster(topology, "--allow-counterparty") as cluster:
        directory = Path(cluster.directory.name) / "reader"
        directory.mkdir()
        [signer], [group], [coordinator] = (
            cluster.find_processes("signer", "a"),
            cluster.find_processes("group"),
            cluster.find_processes("coordinator"),
        )
        for process in (signer, group, coordinator):
            (directory / process["role"]).symlink_to(process["data_dir"])
        for name in ("ca", "cluster.json"):
            (directory / name).symlink_to(cluster.cluster_file.parent / name)
        output_path = directory / "output"
        environment = os.environ | {"PATH": f"{BINARY.parent}:{os.environ['PATH']}"}

        def start_block(script: str, path: Path) -> subprocess.Popen[bytes]:
            command = ["bash", "-ec", script.replace("nestsig-signer ", "nestsig ")]
            with path.open("w") as output:
                return cluster.spawn(command, output, output, cwd=directory, env=environment)

        def run_block(script: str) -> str:
            shell = start_block(script, output_path)
            check_promise(shell.wait() == 0, f"{script} failed: {output_path.read_text()}")
            return output_path.read_text()

        for process in (signer, coordinator):
            append_text(get_config_path(process), '\n[audit_log]\nfile = "audit.jsonl"\n')
            restart_and_wait(cluster, process)
        cluster.wait_until_signing("custody")

        service_path = directory / "service-output"
        start_block(read_block("channel-service.md", "--listen"), service_path)
        is_listening = wait_until(lambda: "listening on" in service_path.read_text(), 30)
        check_promise(is_listening, f"the service printed {service_path.read_text()}")

        block = read_block("clients.md", "nestsig bench")
        output = run_block(
            re.sub(r"--rate \d+ --duration-s \d+", "--rate 50 --duration-s 1", block)
        )
        check_promise("invalid 0" in output, f"bench printed {output}")

        at_signer, at_coordinator = read_block("operations.md", "zgrep").splitlines()
        attempt_id = json.loads(run_block(f"cd signer; {at_signer}").splitlines()[0])["attempt_id"]
        output = run_block(f"cd coordinator; ATTEMPT_ID={attempt_id}; {at_coordinator}")
        check_promise('"client"' in output, f"attempt {attempt_id} has the lines {output}")

        run_block(read_block("policy.md", " freeze --config"))
        reply = cluster.sign("frozen", "custody", b"")
        check_promise("signature" not in reply, f"a frozen signer's tree answered {reply}")
        run_block(read_block("policy.md", " unfreeze --config"))
        run_block(read_block("operations.md", "nestsig cordon"))
        cluster.wait_until_signing("custody", id_prefix="resumed-")

        output = run_block(read_block("storage.md", "store backup"))
        check_promise("Verified" in output, f"the backups printed {output}")
        stop_process(coordinator)
        block = read_block("storage.md", "store recover")
        run_block(block.replace("FILE", "coordinator/config.toml"))
        cluster.restart_process(coordinator)
        cluster.wait_until_signing("custody", 30, id_prefix="second-")
