"""Expected: `psbt sign --replace-nonces` releases only the reservations of its own inputs.

The other wallet returns a joint PSBT of channel 5 whose proprietary field names the live
reservation of payment channel 7. The command's error advises `--replace-nonces`, and the operator
follows it. With `--control` the field is unchanged.
"""

import base64
import json
from pathlib import Path

import pytest
from coincurve import PrivateKey

from support import musig
from support.assertions import IS_CONTROL, check_promise, known_issue, require
from support.channels import count_states, reserve_nonce
from support.cluster import create_two_signer_cluster
from support.psbt import build_psbt, decode_psbt, encode_psbt, export_descriptor, run_psbt_sign

pytest.importorskip("btclib_wallet")
from btclib_wallet import descriptors
from btclib_wallet.psbt import Psbt

CHANNEL_NONCE_ID = "channel-7-commitment-1"
PUBLIC_NONCE_TYPE, PROPRIETARY_TYPE = b"\x1b", b"\xfc"


@known_issue
def test_psbt_releases_foreign_reservation():
    with create_two_signer_cluster("--allow-counterparty") as cluster:
        cluster.wait_until_signing("t")
        reservation = reserve_nonce(cluster, CHANNEL_NONCE_ID, channel=7)
        require("public_nonce" in reservation, f"the reservation answers {reservation}")
        other_key = PrivateKey().public_key.format()
        options = ["--channel", "5", "--counterparty-key", other_key.hex()]
        descriptor = descriptors.parse(
            export_descriptor(cluster, Path(cluster.directory.name), *options)
        )
        psbt = Psbt.parse(build_psbt(descriptor.script_pub_key(0).script[2:]))
        psbt = descriptor.update_psbt_input(psbt, 0, 0)
        result = run_psbt_sign(cluster, psbt.b64encode().encode(), "--json")
        require(result.returncode == 0, f"round 1 printed {result.stderr!r}")

        maps = decode_psbt(base64.b64decode(json.loads(result.stdout)["psbt"]))
        fields = maps[1]
        [nonce_key] = [key for key in fields if key.startswith(PUBLIC_NONCE_TYPE)]
        [id_key] = [key for key in fields if key.startswith(PROPRIETARY_TYPE)]
        output_key = nonce_key[-33:]
        fields[PUBLIC_NONCE_TYPE + other_key + output_key] = b"".join(musig.Counterparty().nonce)
        if not IS_CONTROL:
            fields[id_key] = CHANNEL_NONCE_ID.encode()
            result = run_psbt_sign(cluster, encode_psbt(*maps))
            require(result.returncode == 1, "round 2 accepted the ID of another reservation")
        run_psbt_sign(cluster, encode_psbt(*maps), "--replace-nonces")

        states = count_states(cluster, [CHANNEL_NONCE_ID])
        check_promise(
            states == {"live": 1},
            f"channel 7's reservation is {list(states)} after {result.stderr.decode()!r}",
        )
