"""Expected: any `ChannelSigner` call may be repeated after an error, once its cause is removed.

The client has an `id_prefix` on the coordinator. The node starts once without that option, and one
payment is refused as `unauthorized`. After a restart with the right prefix, the channel must
reconnect, be updated and be removed. `--control` leaves out the start without the prefix.
"""

import re
import secrets

import nestsig
from support.assertions import IS_CONTROL, check_promise, require
from support.channel_node import build_request, open_channel, recover_signer, try_call
from support.cluster import create_two_signer_cluster
from support.config import get_config_path
from support.processes import reload_config

ID_PREFIX = "lightning-"


def test_wrong_id_prefix_blocks_channel_for_good():
    with create_two_signer_cluster("--allow-counterparty") as cluster:
        coordinator = cluster.find_processes("coordinator")[0]
        text = get_config_path(coordinator).read_text()
        text = re.sub(r"\[\[clients\]\]\n", f'[[clients]]\nid_prefix = "{ID_PREFIX}"\n', text)
        require(reload_config(coordinator, text), "the coordinator refused id_prefix")
        with recover_signer(cluster, id_prefix=ID_PREFIX) as signer:
            funding, _, nonce = open_channel(signer)

        def send_commitment():
            with recover_signer(cluster, id_prefix=ID_PREFIX if IS_CONTROL else "") as signer:
                request = nestsig.SigningRequest(funding.id, secrets.token_bytes(32), nonce)
                return signer.sign_remote_commitment(request)

        try_call(send_commitment)

        with recover_signer(cluster, id_prefix=ID_PREFIX) as signer:
            results = {"reestablish": try_call(signer.reestablish, 0, [funding.id])}
            accepted = signer.accept_local_commitment(1, [build_request(funding, nonce)])
            results["revoke"] = try_call(signer.revoke, accepted)
            results["remove_channel"] = try_call(signer.remove_channel, funding.id.channel)
        errors = {name: error for name, error in results.items() if isinstance(error, Exception)}
        check_promise(not errors, f"with the right id_prefix again: {errors}")
