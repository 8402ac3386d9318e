"""Once a second client may reserve nonces, the first one's limit of 15/16 must include the
reservations that it already holds.

The only client takes 7/8 of the quota. A reload adds a second client, and the first continues until
it is refused. The second must then get at least 1/32 of the quota, half of the documented 1/16.
With `--control`, both clients are configured before the first reservation.
"""

import secrets

from support.api import open_connection, send_call
from support.assertions import IS_CONTROL, check_promise
from support.cluster import create_two_signer_cluster
from support.identities import add_client, load_tls_context

QUOTA = 1600


def test_client_limit_ignores_earlier_reservations():
    def reserve_nonces(max_count, tls=None):
        """Return the number of reservations before the first refusal."""
        connection = open_connection(cluster, tls=tls)
        answers = (
            send_call(
                connection, "PUT", f"/v1/nonces/{secrets.token_hex(8)}", {"tree": "t", "channel": 1}
            )
            for _ in range(max_count)
        )
        return next((index for index, answer in enumerate(answers) if "error" in answer), max_count)

    with create_two_signer_cluster("--allow-counterparty", "--reserved-nonces", QUOTA) as cluster:
        cluster.wait_until_signing("t")
        first_count = reserve_nonces(0 if IS_CONTROL else QUOTA * 7 // 8)
        second_tls = load_tls_context(add_client(cluster, "second").parent)
        first_count += reserve_nonces(QUOTA)
        second_count = reserve_nonces(QUOTA, second_tls)
        check_promise(
            second_count >= QUOTA // 32,
            f"of a quota of {QUOTA}, the first client holds {first_count}, and the second "
            f"gets {second_count}",
        )
