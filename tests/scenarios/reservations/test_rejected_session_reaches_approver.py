"""A call that is rejected as `invalid_request` must not reach an approver, which treats each
approval as a signature.

The counterparty sends a wrong partial signature for a reserved nonce. The approver allows one
message per channel, as one that tracks a channel's commitments does. Expected: the call is
rejected, the approver is not asked, and the channel's valid commitment is signed. With
`--control`, the wrong partial signature is not sent.
"""

from support.api import describe_answer, get_error_code, send_long_request
from support.approvers import start_approver
from support.assertions import IS_CONTROL, check_promise, require
from support.channels import create_completion, reserve_nonce
from support.cluster import create_two_signer_cluster
from support.processes import get_process, set_policy

MESSAGE_FIELD = 6


def test_rejected_session_reaches_approver():
    messages = []

    def approve_first_message(fields):
        messages.append(fields[MESSAGE_FIELD].hex())
        return messages[-1] == messages[0]

    with create_two_signer_cluster("--allow-counterparty") as cluster:
        cluster.wait_until_signing("t")
        server, policy = start_approver(cluster, approve_first_message)
        set_policy(get_process(cluster, "a"), policy)
        reservation = reserve_nonce(cluster, "n")
        invalid = create_completion(reservation, "n", counterparty_partial_signature="01" * 32)
        if not IS_CONTROL:
            answer = send_long_request(cluster, "PUT", "/v1/counterparty-sessions/s0", invalid)
            require(get_error_code(answer) == "invalid_request", f"{answer=}")
        valid = create_completion(reservation, "n")
        answer = send_long_request(cluster, "PUT", "/v1/counterparty-sessions/s1", valid)
        server.stop(0)
    check_promise(
        invalid["message"] not in messages and describe_answer(answer) == "signed",
        f"approvals of the rejected call: {messages.count(invalid['message'])}, "
        f"valid session: {describe_answer(answer)}",
    )


def test_invalid_partial_signatures_exhaust_rate_limit():
    with create_two_signer_cluster("--allow-counterparty") as cluster:
        cluster.wait_until_signing("t")
        set_policy(get_process(cluster, "a"), 'kind = "rules"\nmax_signatures_per_second = 2')
        reservations = [reserve_nonce(cluster, f"n{index}") for index in range(5)]
        bodies = [create_completion(item, f"n{index}") for index, item in enumerate(reservations)]
        for index, body in enumerate([] if IS_CONTROL else bodies[:4]):
            body["counterparty_partial_signature"] = "01" * 32
            answer = send_long_request(cluster, "PUT", f"/v1/counterparty-sessions/s{index}", body)
            require(get_error_code(answer) == "invalid_request", f"{answer=}")
        answer = send_long_request(cluster, "PUT", "/v1/counterparty-sessions/s4", bodies[4])
    check_promise(describe_answer(answer) == "signed", describe_answer(answer))
