"""With two trees and two clients, a signer refuses a client's reservations at 88% of its quota.

Expected (docs/runbook.md): `NestsigReservationQuotaFilling` fires before reservations fail with
`quota_exceeded`. With `--control`, the coordinator has one client.
"""

import re

from support.api import count_answers, send_long_request
from support.assertions import IS_CONTROL, check_promise, require
from support.channels import reserve_nonce
from support.cluster import Cluster, write_topology
from support.commands import REPOSITORY
from support.identities import add_client
from support.processes import get_process, read_metric

QUOTA = 800


def test_quota_alert_misses_refusals():
    [threshold] = re.findall(
        r'nestsig_issued_nonces\{kind="reserved"\} > ([\d.]+) \* nestsig_nonce_quota',
        (REPOSITORY / "deploy/monitoring/alerts.yml").read_text(),
    )
    topology = write_topology(list("abc"), {}, {"t": ["a", "b"], "u": ["a", "c"]})
    with Cluster(topology, "--allow-counterparty", "--reserved-nonces", QUOTA) as cluster:
        if not IS_CONTROL:
            add_client(cluster, "other")
        for offset in range(0, QUOTA, 20):
            nonces = [
                {"nonce_id": f"n{offset + index}", "tree": "t", "channel": 1} for index in range(20)
            ]
            send_long_request(cluster, "POST", "/v1/nonce-batches/reserve", {"nonces": nonces})
        answers = count_answers([reserve_nonce(cluster, "last")])
        require("quota_exceeded" in str(answers), f"the quota is not exhausted: {answers}")
        issued_count = max(
            read_metric(get_process(cluster, name), r'nestsig_issued_nonces.*kind="reserved"')
            for name in "abc"
        )
    check_promise(
        issued_count > float(threshold) * QUOTA,
        f"reservations answer {answers} at {issued_count} of {QUOTA}; the alert needs {threshold}",
    )
