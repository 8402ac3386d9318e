"""Adding a replica to `addresses` on one coordinator after the other must lose no reservation.

The first replica of the signer `a` is cordoned, and a second one is added (docs/deployment.md, Add
a replica). Coordinator 0 is reloaded and reserves nonces. Coordinator 1 answers a query before its
own reload. It may answer `unknown`, but once all coordinators are reloaded every reservation must
be `live` and must sign: no process restarted and no address was removed. With `--control`, the
query follows the last reload.
"""

import time
import tomllib

from support.api import verify_signature
from support.assertions import IS_CONTROL, check_promise, require
from support.channels import build_completion, count_states, reserve_nonces
from support.cluster import create_two_signer_cluster
from support.commands import run_nestsig
from support.config import get_config_path
from support.processes import reload_process

NONCE_IDS = [f"n{index}" for index in range(100)]


def test_added_replica_loses_reservations():
    def reload_coordinators(indexes, texts):
        for index in indexes:
            get_config_path(coordinators[index]).write_text(texts[index])
            reload_process(coordinators[index])
        time.sleep(1.5)

    with create_two_signer_cluster(
        "--allow-counterparty", "--signer-replicas", 2, "--coordinators", 3
    ) as cluster:
        coordinators, replicas = (
            cluster.find_processes("coordinator"),
            cluster.find_processes("signer", "a"),
        )
        new_address = tomllib.loads(get_config_path(replicas[1]).read_text())["listen"]
        new_texts = [get_config_path(process).read_text() for process in coordinators]
        old_texts = [text.replace(f', "{new_address}"', "") for text in new_texts]
        require(old_texts != new_texts, "the second address was not found")
        reload_coordinators([0, 1, 2], old_texts)
        require(
            run_nestsig("cordon", "--config", get_config_path(replicas[0])).returncode == 0,
            "the cordon failed",
        )

        reload_coordinators([0, 1, 2] if IS_CONTROL else [0], new_texts)
        reservations = reserve_nonces(cluster, "t", NONCE_IDS)
        print("on coordinator 0:", dict(count_states(cluster, NONCE_IDS, 0)))
        print("on coordinator 1:", dict(count_states(cluster, NONCE_IDS, 1)))
        reload_coordinators([1, 2], new_texts)

        states, signed_count = count_states(cluster, NONCE_IDS, 0), 0
        for nonce_id, reservation in reservations.items():
            body, key = build_completion("t", 1, nonce_id, reservation)
            answer = cluster.send_request("PUT", f"/v1/counterparty-sessions/s-{nonce_id}", body)
            signed_count += verify_signature(key, bytes.fromhex(body["message"]), answer)
        check_promise(
            signed_count == len(NONCE_IDS),
            f"after the last reload the states are {dict(states)}, and {signed_count} of "
            f"{len(NONCE_IDS)} reservations sign",
        )
