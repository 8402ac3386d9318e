"""Expected: the `counted` fields of the approver's audit log add up to what `status` shows.
`--control` omits the failure of the log, which lasts for one call.

Fault: the state is committed before the line is written. After a failed write or a crash between
the two, the repeat finds nothing to add, and the payment's only line has `counted` 0.
"""

import nestsig
from support.approved_channels import open_channel, start_channel_cluster
from support.assertions import IS_CONTROL, check_promise, known_issue, require
from support.bolt import create_htlc
from support.concurrency import wait_until

CAPACITY_SAT, BALANCE_SAT, PAYMENT_SAT = 10_000_000, 6_000_000, 70_000


@known_issue
def test_failed_audit_write_hides_counted_amount():
    options = {"channel_limit_sat": 100_000, "retry_timeout_s": 0.1}
    with start_channel_cluster(**options) as (_, approver, signer):
        channel = open_channel(signer, CAPACITY_SAT, BALANCE_SAT)
        payment = (1, BALANCE_SAT - PAYMENT_SAT, [create_htlc(PAYMENT_SAT, is_outgoing=True)])

        def send_payment():
            try:
                return channel.sign_remote_commitment(*payment)
            except nestsig.NestsigError:
                return None

        if not IS_CONTROL:
            path = approver.directory / "audit.jsonl"
            path.rename(path.with_suffix(".1"))
            path.mkdir()
            require(not send_payment(), "a payment is signed without its line")
            path.rmdir()
            path.with_suffix(".1").rename(path)
        require(wait_until(send_payment, 20), "the payment is not signed")
        lines = [line for line in approver.read_audit_log() if line["decision"] == "approved"]
        logged_sat = sum(line["counted"]["channels_sat"] for line in lines)
        used_sat = approver.read_usage()["channels_sat"]
        check_promise(
            logged_sat == used_sat,
            f"status counts {used_sat} sat, and the log {logged_sat}; its last line is {lines[-1]}",
        )
