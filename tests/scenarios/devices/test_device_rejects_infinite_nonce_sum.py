"""A counterparty's nonce must not get a healthy device recorded as the culprit.

docs/protocol.md allows the sum of both public nonces to contain infinity, as BIP-327 does, and
nestsig's signers sign then. The counterparty knows a reserved nonce, and sends the negation of one
or both of its points. The signer `a` is examples/python-signer. Each session must be signed. With
`--control`, the counterparty's nonces are random.
"""

from support import musig
from support.api import count_answers, send_long_request
from support.assertions import IS_CONTROL, check_promise
from support.channels import create_counterparty_request, reserve_nonce
from support.cluster import create_two_signer_cluster
from support.devices import replace_with_device
from support.processes import get_process


def test_device_rejects_infinite_nonce_sum():
    with create_two_signer_cluster("--allow-counterparty") as cluster:
        replace_with_device(cluster, get_process(cluster, "a"))
        cluster.wait_until_signing("t")
        answers = []
        for index, negated_indexes in enumerate([{0}, {1}, {0, 1}]):
            public_nonce = bytes.fromhex(reserve_nonce(cluster, f"n{index}")["public_nonce"])
            points = musig.Counterparty().nonce
            for point_index in () if IS_CONTROL else negated_indexes:
                point = public_nonce[33 * point_index :][:33]
                points[point_index] = bytes([point[0] ^ 1]) + point[1:]
            body = create_counterparty_request() | {
                "nonce_id": f"n{index}",
                "counterparty_nonce": b"".join(points).hex(),
            }
            answers.append(
                send_long_request(cluster, "PUT", f"/v1/counterparty-sessions/s{index}", body)
            )
    check_promise(count_answers(answers) == {"signed": 3}, f"answers: {count_answers(answers)}")
