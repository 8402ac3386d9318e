"""Expected: a force close needs only the channel service's own database.

The service's client certificate, which it needs only for the coordinators, expires, and the
service is restarted. `GetCommitmentSignature` must still return the stored signature. `--control`
leaves out the expiry.
"""

import time
from pathlib import Path

from support.assertions import IS_CONTROL, check_promise
from support.channel_node import build_request, is_valid_signature
from support.channel_service import ChannelService, encode_funding
from support.cluster import create_two_signer_cluster
from support.identities import issue_certificate
from support.protobuf import decode_fields, encode_field


def test_expired_certificate_blocks_force_close():
    with create_two_signer_cluster("--allow-counterparty") as cluster:
        service = ChannelService(cluster)
        funding, nonce = service.open_channel()
        request = build_request(funding, nonce)
        service.send_call("Revoke", service.accept_commitment(1, request))

        directory = Path(cluster.info["client_tls"]["key"]).parent
        issue_certificate(cluster, "client", directory, 3600 if IS_CONTROL else 2)
        time.sleep(3)
        service.process.terminate()
        service.process.wait()
        try:
            service.start_process()
        except RuntimeError:
            check_promise(False, f"the service did not start: {service.log_path.read_text()}")

        service.channel = service.open_connection()
        fields = encode_field(1, encode_funding(funding.id)) + encode_field(2, request.sighash)
        signature = decode_fields(service.send_call("GetCommitmentSignature", fields))[1]
        check_promise(is_valid_signature(funding, request.sighash, signature), "invalid signature")
