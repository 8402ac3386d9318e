"""Fault: a command or the configuration in docs/approver.md does not work as written.

Expected: after its blocks, the approver signs a payment to the listed address with change, refuses
any other, and logs both. A revocation and a new certificate work in its directory.
"""

import json
import os
import re
from pathlib import Path

from support.approvers import set_approver
from support.assertions import check_promise, require
from support.cluster import Cluster, write_topology
from support.commands import BINARY, REPOSITORY
from support.concurrency import wait_until
from support.psbt import (
    build_version_0,
    encode_bytes,
    encode_output,
    export_descriptor,
    generate_outpoint,
    sign_psbt,
)

LISTED_ADDRESS = "bc1qw508d6qejxtdg4y5r3zarvary0c5xw7kv8f3t4"
LISTED_SCRIPT = bytes.fromhex("0014751e76e8199196d454941c45d1b3a323f1433bd6")


def test_approver_manual():
    manual = (REPOSITORY / "docs/approver.md").read_text()
    create_identity, config, start = re.findall(r"```\w+\n(.*?)```", manual, re.DOTALL)
    with Cluster(write_topology(["carol", "b"], {}, {"t": ["carol", "b"]})) as cluster:
        directory, [signer] = (
            Path(cluster.directory.name),
            cluster.find_processes("signer", "carol"),
        )
        (directory / "ca").symlink_to(cluster.cluster_file.parent / "ca")
        (directory / "signer").symlink_to(signer["data_dir"])
        output_path = directory / "output"

        def run_block(script):
            environment = os.environ | {"PATH": f"{BINARY.parent}:{os.environ['PATH']}"}
            with output_path.open("a") as output:
                shell = cluster.spawn(
                    ["sh", "-ec", script], output, output, cwd=directory, env=environment
                )
            check_promise(shell.wait() == 0, f"{script} failed: {output_path.read_text()}")

        def sign_payment(output):
            change = encode_output(990_000, cluster.compute_public_key("t", 999, b""))
            spent = encode_output(1_000_000, cluster.compute_public_key("t", 5, b""))
            return sign_psbt(
                cluster, build_version_0([generate_outpoint()], [spent], [output, change])
            )

        run_block(create_identity)
        descriptor = export_descriptor(cluster, directory, "--channel", "999").strip()
        (directory / "approver/approver.toml").write_text(config.replace("DESCRIPTOR", descriptor))
        run_block(start)
        require(
            wait_until(lambda: "listening on" in output_path.read_text(), 30),
            output_path.read_text(),
        )
        set_approver(signer, "127.0.0.1:7500", "carol-approver")

        signed, error = sign_payment((9_000).to_bytes(8, "little") + encode_bytes(LISTED_SCRIPT))
        check_promise(signed, f"the listed address is refused: {error}")
        signed, error = sign_payment(encode_output(9_000, b"\7" * 32))
        check_promise(not signed and "refused" in error, f"another address gets {signed or error}")
        run_block(start.splitlines()[-1])
        usage = json.loads(output_path.read_text().splitlines()[-1])
        check_promise(usage["wallet_sat"] == 10_000, f"status prints {usage}")
        approved, refused = map(json.loads, (directory / "approver/audit.jsonl").open())
        check_promise(
            approved["outputs"][0]
            == {"destination": LISTED_ADDRESS, "amount_sat": 9_000, "is_own": False}
            and "allowed_destinations" in refused["reason"],
            f"the audit log has {approved} and {refused}",
        )
        run_block(f"nestsig certificate revoke --dir approver --pin {'07' * 32}")
        run_block(create_identity.splitlines()[2])
