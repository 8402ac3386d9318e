"""Expected: waiting calls take turns by client, and the store gets at most 1 s of work.

One client erases 240,000 sessions at once, which is within the API's limits on three coordinators.
Another client's 200 sessions per second must still be signed within their 2 s. `--control` leaves
out the burst: the same erasures are sent 6,000 at a time.
"""

import signal
import time

import pytest

from support import musig
from support.api import create_uuid7
from support.assertions import IS_CONTROL, check_promise, known_issue, require
from support.bench import count_outcomes, finish_bench, start_bench
from support.bursts import encode_batches, send_in_chunks
from support.cluster import create_two_signer_cluster
from support.identities import add_client
from support.protobuf import encode_field

SESSION_COUNT = 240_000
SIGN_WITH_COUNTERPARTY, ERASE_SESSION = 5, 7


@known_issue
@pytest.mark.under_load
def test_erasure_burst_starves_other_client():
    with create_two_signer_cluster("--allow-counterparty", "--coordinators", 3) as cluster:
        identity_directory, peer = add_client(cluster, "bulk").parent, musig.Counterparty()
        session_ids = [create_uuid7() for _ in range(SESSION_COUNT)]
        fields = {
            2: b"t",
            3: bytes(32),
            4: 1,
            5: b"",
            7: 60000,
            9: peer.KEY,
            10: b"".join(peer.nonce),
        }
        suffix = b"".join(encode_field(*field) for field in fields.items())
        sessions = encode_batches(SIGN_WITH_COUNTERPARTY, session_ids, suffix)
        counts = send_in_chunks(cluster, sessions, identity_directory, 60)
        require(counts["ok"] > 0.95 * SESSION_COUNT, f"the sessions answered {counts}")
        erasures = encode_batches(ERASE_SESSION, session_ids, encode_field(2, 60000))

        bench = start_bench(cluster, "t", 200, 80)
        time.sleep(2)
        counts = send_in_chunks(
            cluster, erasures, identity_directory, 12 if IS_CONTROL else len(erasures)
        )
        time.sleep(1)
        bench[0].send_signal(signal.SIGINT)
        outcomes = count_outcomes(finish_bench(bench))
        require(outcomes.get("signed"), f"the other client's sessions answered {outcomes}")
        check_promise(
            sum(outcomes.values()) - outcomes["signed"] <= 10,
            f"beside erasures that answered {dict(counts)}, another client's sessions "
            f"answered {outcomes}",
        )
