"""Fault: SIGHUP decides each request that waits for the approver again, and takes a second token
for it. With an unchanged configuration and traffic within the rate limit, such requests become
`rate_limited`, and a reserved nonce is lost for good.

Expected (docs/policy.md): SIGHUP loses no nonces, and the limit counts attempts. With `--control`,
no SIGHUP is sent.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import grpc
from coincurve import PrivateKey

from support.approvers import compute_request_id
from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.commands import run_command
from support.config import get_config_path, replace_text
from support.processes import reload_process
from support.protobuf import decode_fields, encode_field

RATE_LIMIT, SESSION_COUNT, APPROVAL_DELAY_S = 10, 8, 0.4


def approve_request(request, _context):
    time.sleep(APPROVAL_DELAY_S)
    return encode_field(1, 1) + encode_field(3, compute_request_id(decode_fields(request)))


def test_reload_charges_rate_limit_again():
    def sign_with_reservation(index):
        key, *nonce = (PrivateKey().public_key.format().hex() for _ in range(3))
        body = {
            "tree": "t",
            "channel": index,
            "message": "00",
            "taproot": "bip86",
            "counterparty_key": key,
            "counterparty_nonce": "".join(nonce),
            "nonce_id": f"nonce-{index}",
            "timeout_ms": 4000,
        }
        return cluster.send_request("PUT", f"/v1/counterparty-sessions/session-{index}", body)

    with create_two_signer_cluster("--allow-counterparty") as cluster:
        [signer], data = cluster.find_processes("signer", "a"), cluster.cluster_file.parent
        directory = data / "approver"
        run_command("init", "approver", "--dir", directory, "--name", "approver")
        run_command(
            "ca",
            "issue",
            "--dir",
            data / "ca",
            "--name",
            "approver",
            "--request",
            directory / "tls.csr",
            "--output",
            directory / "tls.crt",
        )
        server = grpc.server(ThreadPoolExecutor(64))
        server.add_generic_rpc_handlers(
            [
                grpc.method_handlers_generic_handler(
                    "nestsig.v1.Approver",
                    {"Approve": grpc.unary_unary_rpc_method_handler(approve_request)},
                )
            ]
        )
        port = server.add_secure_port(
            "127.0.0.1:0",
            grpc.ssl_server_credentials(
                [[(directory / name).read_bytes() for name in ("tls.key", "tls.crt")]]
            ),
        )
        server.start()
        replace_text(
            get_config_path(signer),
            'kind = "allow-all"',
            f'kind = "approver"\nname = "approver"\naddress = "127.0.0.1:{port}"\n'
            f"timeout_ms = 2000\nmax_signatures_per_second = {RATE_LIMIT}",
        )
        reload_process(signer)
        cluster.wait_until_signing("t")
        for index in range(SESSION_COUNT):
            require(
                "public_nonce"
                in cluster.send_request(
                    "PUT", f"/v1/nonces/nonce-{index}", {"tree": "t", "channel": index}
                ),
                "no reservation",
            )
        time.sleep(2)
        answers = ThreadPoolExecutor(SESSION_COUNT).map(sign_with_reservation, range(SESSION_COUNT))
        time.sleep(APPROVAL_DELAY_S / 2)
        if not IS_CONTROL:
            reload_process(signer)
        errors = [answer["error"] for answer in answers if "error" in answer]
        server.stop(0)
    check_promise(
        not errors,
        f"{len(errors)} of {SESSION_COUNT} sessions within a limit of {RATE_LIMIT} per "
        f"second failed: {errors[:1]}",
    )
