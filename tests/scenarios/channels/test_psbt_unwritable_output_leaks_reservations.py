"""Expected: a `psbt sign` that fails leaves no reservation without a PSBT.

Round 1 of a joint wallet's PSBT with 20 inputs has an `--output` in a directory that does not
exist. `--control` creates the directory, and releases each `nonce_id` that `--json` prints.
"""

import json
from pathlib import Path

import pytest
from coincurve import PrivateKey

from support.assertions import IS_CONTROL, check_promise
from support.channels import count_reserved_nonces
from support.cluster import create_two_signer_cluster
from support.commands import run_setup_command
from support.concurrency import wait_until
from support.processes import get_process
from support.psbt import build_psbt, export_descriptor, run_psbt_sign

pytest.importorskip("btclib_wallet")
from btclib_wallet import descriptors
from btclib_wallet.psbt import Psbt

from support.assertions import known_issue

INPUT_COUNT = 20


@known_issue
def test_psbt_unwritable_output_leaks_reservations():
    with create_two_signer_cluster("--allow-counterparty") as cluster:
        directory, other_key = Path(cluster.directory.name), PrivateKey().public_key.format().hex()
        descriptor = descriptors.parse(
            export_descriptor(cluster, directory, "--channel", "5", "--counterparty-key", other_key)
        )
        psbt = Psbt.parse(build_psbt(descriptor.script_pub_key(0).script[2:], INPUT_COUNT))
        for index in range(INPUT_COUNT):
            psbt = descriptor.update_psbt_input(psbt, index, 0)
        output_path = directory / "signed" / "joint.psbt"
        if IS_CONTROL:
            output_path.parent.mkdir()

        result = run_psbt_sign(
            cluster, psbt.b64encode().encode(), "--json", "--output", output_path
        )
        entries = json.loads(result.stdout or "{}").get("incomplete_inputs", [])
        if nonce_ids := [entry["nonce_id"] for entry in entries]:
            run_setup_command("nonce", "release", "--cluster", cluster.cluster_file, *nonce_ids)
        signer = get_process(cluster, "a")
        check_promise(
            wait_until(lambda: not count_reserved_nonces(signer), 5),
            f"{count_reserved_nonces(signer):.0f} reservations remain after {result.stderr!r}",
        )
