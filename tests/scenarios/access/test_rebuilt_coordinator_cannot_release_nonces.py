"""Fault: a release finds the signers' nonces through a hash under the audit key. After the
runbook's "A compromised coordinator", which creates a new audit key, the releases that it
prescribes free nothing. The old reservations fill the quota, so channels cannot reconnect.

Expected (docs/payment-channels.md): even a release that answers `not_found` frees the quota, so
every channel can reserve again. Trigger: 120 channels reserve after the last backup, with a quota
of 160, which is the default's ratio. Then that section runs as written. With `--control` the
section "A lost store" runs instead, which keeps the audit key.
"""

import re
import time

from support.api import create_uuid7
from support.assertions import IS_CONTROL, check_promise, require
from support.concurrency import wait_until
from support.config import replace_text
from support.deployment import Deployment

CHANNEL_COUNT, RESERVED_QUOTA = 120, 160
WAIT_UNTIL_READY = (
    'curl -fs --retry 20 --retry-delay 1 --retry-all-errors "http://$HOST:9101/ready"'
)


def test_rebuilt_coordinator_cannot_release_nonces():
    def run_checked(owner, script):
        status, output = deployment.run_script(owner, script)
        require(status == 0, f"{output[-300:]!r}")

    def authorize_channel_calls():
        path = deployment.root / "operator/coordinator/config.toml"
        path.write_text(
            re.sub(
                r"calls = .*",
                'calls = ["get-key", "sign", "get-session", "counterparty", "erase"]',
                path.read_text(),
            )
        )
        run_checked("operator", 'kill -HUP "$(cat coordinator.pid)"; sleep 1')
        require(wait_until(lambda: deployment.sign_message()[0] == 0, 20), "the tree does not sign")

    def call_for_each_channel(command, prefix, suffix=""):
        """Return the output of `nestsig nonce COMMAND` for each channel's nonce ID."""
        script = (
            f"for i in $(seq {CHANNEL_COUNT}); do nestsig nonce {command} --cluster "
            f"client/cluster.json --json {prefix}-$i{suffix} & sleep 0.02; done; wait"
        )
        return deployment.run_script("operator", f"({script}) 2>&1 | cat")[1]

    def count_new_reservations(prefix, suffix=""):
        output = call_for_each_channel("reserve --tree custody --channel $i", prefix, suffix)
        return output.count('"public_nonce"'), set(re.findall(r'"reason": ?"(\w+)"', output))

    with Deployment() as deployment:
        deployment.run_section("deployment", "The ceremony")
        for owner, invitation in (
            ("alice", "custody"),
            ("bob", "compliance"),
            ("carol", "compliance"),
        ):
            replace_text(
                deployment.root / owner / "signer/config.toml",
                "[nonces]",
                f"[nonces]\nreserved = {RESERVED_QUOTA}",
            )
            run_checked(
                owner,
                f"""
                nestsig enroll --dir signer --invitation ../public/{invitation}.invitation \
                  --tree-key "$(cat ../public/custody.hex)" --allow-counterparty
                kill "$(cat signer.pid)"
                while ps -L -o stat= "$(cat signer.pid)" | grep -qv Z; do sleep 0.1; done
                nestsig signer --config signer/config.toml >> signer.log 2>&1 &
                echo $! > signer.pid; {WAIT_UNTIL_READY}""",
            )
        authorize_channel_calls()
        deployment.run_section("runbook", "What to back up")
        require(count_new_reservations("old")[0] == CHANNEL_COUNT, "a reservation failed")
        if not IS_CONTROL:
            deployment.run_section("runbook", "A compromised coordinator")
        deployment.run_section("runbook", "A lost store")
        authorize_channel_calls()
        call_for_each_channel("release", "old")
        time.sleep(3)
        # The recovery has closed every ID that does not end in a later UUIDv7.
        reserved_count, reasons = count_new_reservations("new", f"-{create_uuid7()}")
    check_promise(
        reserved_count == CHANNEL_COUNT,
        f"after releasing every old ID, only {reserved_count} of {CHANNEL_COUNT} channels "
        f"can reserve: {reasons}",
    )
