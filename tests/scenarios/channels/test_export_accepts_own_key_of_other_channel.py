"""Expected: `psbt sign` can spend every descriptor that `tree export` prints.

The `--counterparty-key` is this tree's own funding key of channel 7, with the origin that `tree
export` gave it. The export must refuse it, or runs of `psbt sign` must complete the signature.
`--control` takes that key from a second tree, which then signs its part.
"""

import base64
import json
from pathlib import Path

import pytest
from coincurve import PrivateKey

from support.assertions import IS_CONTROL, check_promise
from support.cluster import Cluster, write_topology
from support.commands import run_nestsig
from support.psbt import build_psbt

pytest.importorskip("btclib_wallet")
from btclib_wallet import descriptors
from btclib_wallet.psbt import Psbt

from support.assertions import known_issue


def run_export(cluster, tree, channel, counterparty_key):
    keys = sorted(cluster.info["signer_keys"][name] for name in cluster.topology["trees"][tree])
    path = Path(cluster.directory.name) / f"{tree}.invitation"
    path.write_text(
        f'version = 1\ntree = "{tree}"\nparent = "coordinator"\n'
        f'audit_public_key = "{"01" * 32}"\nkey_path = [{json.dumps(keys)}]\n'
    )
    options = ["--channel", channel, "--counterparty-key", counterparty_key]
    return run_nestsig("tree", "export", "--invitation", path, *options).stdout.strip()


@known_issue
def test_export_accepts_own_key_of_other_channel():
    topology = write_topology(list("abcd"), {}, {"t": ["a", "b"], "u": ["c", "d"]})
    with Cluster(topology, "--allow-counterparty") as cluster:
        other_tree = "u" if IS_CONTROL else "t"
        text = run_export(cluster, other_tree, 7, PrivateKey().public_key.format().hex())
        if not (text := run_export(cluster, "t", 5, text[text.index("[") : text.index(",")])):
            return
        descriptor, path = descriptors.parse(text), Path(cluster.directory.name) / "joint.psbt"
        psbt = Psbt.parse(build_psbt(descriptor.script_pub_key(0).script[2:]))
        psbt = descriptor.update_psbt_input(psbt, 0, 0)
        for tree in ("t", other_tree) * 2:
            path.write_text(psbt.b64encode())
            options = ["--cluster", cluster.cluster_file, "--tree", tree, "--channel", "5,7"]
            psbt = Psbt.parse(base64.b64decode(run_nestsig("psbt", "sign", *options, path).stdout))
        check_promise(psbt.inputs[0].taproot_key_spend_signature, f"four runs did not sign {text}")
