"""Fault: if two trees have the same children, `enroll --allow-counterparty=false` fails for each of
them, because the other one still differs. No sequence of commands turns counterparty sessions off.
A new audit key, as in the runbook's "A compromised coordinator", is refused in the same way.

Expected: after `enroll --allow-counterparty=false` for each tree and SIGHUP, the signer refuses
reservations. With `--control`, the signer has only one tree.
"""

from pathlib import Path

from support.assertions import IS_CONTROL, check_promise
from support.cluster import Cluster, write_topology
from support.commands import run_command, run_nestsig
from support.processes import reload_process


def test_enroll_cannot_change_aliased_trees():
    trees = {"t": ["a", "b"]} if IS_CONTROL else {"t": ["a", "b"], "u": ["a", "b"]}
    with Cluster(write_topology(["a", "b"], {}, trees), "--allow-counterparty") as cluster:
        [coordinator], signers = (
            cluster.find_processes("coordinator"),
            cluster.find_processes("signer"),
        )
        child_options = [
            option
            for signer in signers
            for option in ("--child", Path(signer["data_dir"]) / "descriptor.toml")
        ]
        outputs = []
        for tree in trees:
            invitation = Path(cluster.directory.name) / f"{tree}.invitation"
            tree_key = run_nestsig(
                "tree",
                "create",
                "--dir",
                coordinator["data_dir"],
                "--name",
                tree,
                "--output",
                invitation,
                *child_options,
            ).stdout.strip()
            status, output = run_command(
                "enroll",
                "--dir",
                signers[0]["data_dir"],
                "--invitation",
                invitation,
                "--tree-key",
                tree_key,
                "--allow-counterparty=false",
            )
            outputs.append((status, output.splitlines()[-1]))
        reload_process(signers[0])
        answer = cluster.send_request("PUT", "/v1/nonces/first", {"tree": "t", "channel": 1})
    check_promise(
        "public_nonce" not in answer, f"the signer still reserves nonces; enroll gave {outputs}"
    )
