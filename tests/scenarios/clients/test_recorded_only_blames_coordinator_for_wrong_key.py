"""Expected: with pins, `--recorded-only` gives a definite answer for a request whose
`expected_public_key` is not the selected key, as it does without pins (`conflict`) and as the same
request without that option does (`invalid_request`).

With `--control` the key is the selected one.
"""

import json

from support.api import get_error_code
from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.commands import run_nestsig


def test_recorded_only_blames_coordinator_for_wrong_key():
    with create_two_signer_cluster() as cluster:
        cluster.wait_until_signing("t")
        record = cluster.sign("s", "t", b"\0", channel=1)
        require("signature" in record, f"the session was not signed: {record}")
        key = cluster.compute_public_key("t", 1 if IS_CONTROL else 2).hex()
        options = ["--cluster", cluster.cluster_file, "--json", "--session-id=s", "--tree=t"]
        options += ["--channel=1", "--message=00", f"--expected-public-key={key}"]
        answer = json.loads(run_nestsig("sign", "--recorded-only", *options).stdout)
    check_promise(
        "signature" in answer if IS_CONTROL else get_error_code(answer) == "invalid_request",
        f"the lookup of a recorded session on a healthy cluster answered {answer}",
    )
