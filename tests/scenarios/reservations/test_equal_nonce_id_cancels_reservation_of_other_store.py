"""Expected: the end of a reservation in one store leaves those of another store live.

Trigger: two coordinators with one name and audit key use the same signers. Each has its own store,
`store.name` and store witnesses, and their client numbers its nonce IDs. No fault occurs. With
`--control` the two stores' nonce IDs differ.
"""

import time

import pytest

from support.api import describe_answer
from support.assertions import IS_CONTROL, check_promise, known_issue, require
from support.channels import complete_session, create_completion, create_completions, reserve_nonce
from support.cluster import create_two_signer_cluster
from support.commands import run_setup_command
from support.config import get_config_path, set_store_options
from support.coordinators import create_second_coordinator
from support.store_witnesses import start_processes


@known_issue
@pytest.mark.parametrize("ending", ["session", "release"])
def test_equal_nonce_id_cancels_reservation_of_other_store(ending):
    with create_two_signer_cluster("--allow-counterparty") as cluster:
        [body] = create_completions(cluster, 1)
        second = create_second_coordinator(cluster)
        set_store_options(second, name='"second"')
        run_setup_command("store", "init", "--config", get_config_path(second))
        start_processes(cluster, [second])

        nonce_id = "other" if IS_CONTROL else body["nonce_id"]
        reservation = reserve_nonce(cluster, nonce_id, coordinator=1)
        require("public_nonce" in reservation, f"the second store answers {reservation}")
        if ending == "session":
            answer = complete_session(cluster, "s", create_completion(reservation, nonce_id), 1)
        else:
            answer = cluster.send_request("DELETE", f"/v1/nonces/{nonce_id}", coordinator=1)
        require("error" not in answer, f"the {ending} answers {answer}")
        time.sleep(1)

        answer = complete_session(cluster, "payment", body)
        check_promise(
            "signature" in answer,
            f"after the other store's {ending}, the session answers {describe_answer(answer)}",
        )
