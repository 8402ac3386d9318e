"""Expected: btclib-wallet imports an exported `musig()` descriptor, and spends it with the tree.

Either participant may add its nonce first, and either may aggregate the partial signatures.
"""

import base64
import secrets
import tempfile
from pathlib import Path
from typing import Any

import pytest
from coincurve import PrivateKey, PublicKeyXOnly

from support.assertions import check_promise
from support.cluster import Cluster, create_two_signer_cluster
from support.commands import run_setup_command
from support.psbt import build_psbt, export_descriptor

pytest.importorskip("btclib_wallet")
from btclib_wallet import bip32, descriptors
from btclib_wallet.psbt import Psbt, musig2, taproot_sig_hash


def sign_with_tree(cluster: Cluster, directory: Path, psbt: Any) -> Any:
    (directory / "joint.psbt").write_text(psbt.b64encode())
    options = ["--cluster", cluster.cluster_file, "--tree", "t", "--timeout-ms", 20_000]
    output = run_setup_command("psbt", "sign", *options, directory / "joint.psbt")
    return Psbt.parse(base64.b64decode(output))


def test_psbt_musig_with_btclib() -> None:
    root_key = bip32.rootxprv_from_seed(secrets.token_bytes(32))
    options = ["--channel", "5", "--counterparty-key", f"{bip32.xpub_from_xprv(root_key)}/0/*"]
    recovery = ["--recovery-key", PrivateKey().public_key.format().hex(), "--recovery-delay", "144"]
    with (
        create_two_signer_cluster("--allow-counterparty") as cluster,
        tempfile.TemporaryDirectory() as directory_name,
    ):
        directory = Path(directory_name)
        cluster.wait_until_signing("t")
        # T runs `psbt sign`. btclib adds its nonce at n and its part at s, and aggregates at a.
        cases = [(order, extra) for order in ("nTsa", "TnsT", "TnTsa") for extra in ([], recovery)]
        for index, (order, extra_options) in enumerate(cases):
            text = export_descriptor(cluster, directory, *options, *extra_options)
            descriptor = descriptors.parse(text)
            output_key = descriptor.script_pub_key(index).script[2:]
            psbt = descriptor.update_psbt_input(Psbt.parse(build_psbt(output_key)), 0, index)
            [aggregate_key] = psbt.inputs[0].musig2_participant_pub_keys
            child_key = bip32.BIP32KeyData.b58decode(bip32.derive(root_key, f"m/0/{index}"))
            secret_key = int.from_bytes(child_key.key[1:])
            for step in order:
                if step == "T":
                    psbt = sign_with_tree(cluster, directory, psbt)
                elif step == "n":
                    secret_nonce = musig2.nonce_gen(psbt, 0, secret_key, aggregate_key)
                elif step == "s":
                    musig2.partial_sign(psbt, 0, secret_nonce, secret_key, aggregate_key)
                else:
                    musig2.partial_sigs_agg(psbt, 0, aggregate_key)
            signature = psbt.inputs[0].taproot_key_spend_signature
            check_promise(
                PublicKeyXOnly(output_key).verify(signature, taproot_sig_hash(psbt, 0)),
                f"{order} gave no valid signature for {text}",
            )
