"""The reservations of a client that was removed from `[[clients]]` must not hold quota forever.

The client `second` reserves a nonce, and the operator removes its entry. The remaining client,
which may make every call, must be able to release that reservation. With `--control`, the operator
restores the entry instead, and `second` releases it.
"""

from support.api import describe_answer, open_connection, send_call
from support.assertions import IS_CONTROL, check_promise, known_issue, require
from support.cluster import create_two_signer_cluster
from support.config import get_config_path
from support.identities import add_client, load_tls_context
from support.processes import reload_process


@known_issue
def test_removed_client_strands_reservations():
    with create_two_signer_cluster("--allow-counterparty") as cluster:
        cluster.wait_until_signing("t")
        [coordinator] = cluster.find_processes("coordinator")
        config_path = get_config_path(coordinator)
        original_config = config_path.read_text()
        tls = load_tls_context(add_client(cluster, "second").parent)
        extended_config, body = config_path.read_text(), {"tree": "t", "channel": 1}
        answer = send_call(open_connection(cluster, tls=tls), "PUT", "/v1/nonces/n", body)
        require("error" not in answer, describe_answer(answer))
        for config in [original_config, extended_config] if IS_CONTROL else [original_config]:
            config_path.write_text(config)
            require(reload_process(coordinator), "the edited clients were refused")
        connection = open_connection(cluster, tls=tls if IS_CONTROL else None)
        answer = send_call(connection, "DELETE", "/v1/nonces/n", None)
        check_promise(answer.get("state") == "released", f"the release answers {answer}")
