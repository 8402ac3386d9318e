"""The reservations of a client that was removed from `[[clients]]` must not hold quota forever.

The client `second` reserves a nonce, and the operator removes its entry. That alone must not let
the remaining client destroy the reservation. Once that client's `release_nonces_of` names `second`,
its release must free the signers' quota. With `--control`, the operator restores the entry instead,
and `second` releases it.
"""

from support.api import describe_answer, get_error_code, open_connection, send_call
from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.concurrency import wait_until
from support.config import get_config_path
from support.identities import add_client, load_tls_context
from support.processes import read_metric, reload_process


def test_removed_client_strands_reservations():
    def release_with_config(config, tls=None):
        config_path.write_text(config)
        require(reload_process(coordinator), "the edited clients were refused")
        return send_call(open_connection(cluster, tls=tls), "DELETE", "/v1/nonces/n", None)

    def count_held_nonces():
        pattern = r'nestsig_issued_nonces.*kind="reserved"'
        return sum(read_metric(signer, pattern) for signer in cluster.find_processes("signer"))

    with create_two_signer_cluster("--allow-counterparty") as cluster:
        cluster.wait_until_signing("t")
        [coordinator] = cluster.find_processes("coordinator")
        config_path = get_config_path(coordinator)
        original_config = config_path.read_text()
        tls = load_tls_context(add_client(cluster, "second").parent)
        extended_config, body = config_path.read_text(), {"tree": "t", "channel": 1}
        answer = send_call(open_connection(cluster, tls=tls), "PUT", "/v1/nonces/n", body)
        require("error" not in answer, describe_answer(answer))
        answer = release_with_config(original_config)
        check_promise(get_error_code(answer) == "unauthorized", f"without a permission: {answer}")
        if IS_CONTROL:
            answer = release_with_config(extended_config, tls)
        else:
            entry = '[[clients]]\nrelease_nonces_of = ["second"]'
            answer = release_with_config(original_config.replace("[[clients]]", entry))
        check_promise(answer.get("state") == "released", f"the release answers {answer}")
        check_promise(wait_until(lambda: count_held_nonces() == 0, 15), "a signer keeps the nonce")
