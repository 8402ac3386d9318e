"""Fault: the approver refuses `SIGHASH_ALL` in a PSBT, and approves it in the summary that
replaces the PSBT from 46 inputs on. `psbt sign` allows that type by default, and docs/policy.md
says that the approver approves `SIGHASH_DEFAULT`.

Expected: the decision on a sighash type does not depend on the number of inputs. Trigger:
`SIGHASH_ALL` with 2 and with 50 inputs, both within the limit. With `--control` the type is
`SIGHASH_DEFAULT`.
"""

from support.approvers import set_approver, start_wallet_approver
from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.psbt import build_version_0, encode_output, encode_u32, generate_outpoint, sign_psbt


def test_approver_sighash_all_depends_on_input_count():
    with create_two_signer_cluster() as cluster:
        set_approver(
            cluster.find_processes("signer", "a")[0], start_wallet_approver(cluster, 50_000)
        )
        key, decisions = bytes.fromhex(cluster.get_key("t", channel=5, taproot="bip86")), {}
        for input_count in (2, 50):
            maps = build_version_0(
                [generate_outpoint() for _ in range(input_count)],
                [encode_output(1000, key)] * input_count,
                [encode_output(1000 * input_count - 100, key)],
                None if IS_CONTROL else {b"\3": encode_u32(1)},
            )
            signed_maps, error = sign_psbt(cluster, maps)
            require(signed_maps or "refused" in error, error)
            decisions[input_count] = "signed" if signed_maps else "refused"
    check_promise(decisions[2] == decisions[50], f"the decisions by input count are {decisions}")
