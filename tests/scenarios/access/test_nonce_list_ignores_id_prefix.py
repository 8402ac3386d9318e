"""Expected: `id_prefix` restricts IDs, and `read_records_of` applies only within it, so a client's
list has no reservation whose query it is refused. `--control` omits the reservation outside the
prefix.

Fault: `ListNonces` filters by tree and owner, but not by `id_prefix`. `ListSessions` does.
"""

from support.api import describe_answer
from support.assertions import IS_CONTROL, check_promise, known_issue, require
from support.cluster import create_two_signer_cluster
from support.config import append_text, get_config_path
from support.identities import create_client_tls
from support.processes import reload_process

CLIENTS = {
    "node": 'calls = ["counterparty"]',
    "auditor": 'calls = ["counterparty"]\nread_records_of = ["node"]\nid_prefix = "tenant-a."',
}


@known_issue
def test_nonce_list_ignores_id_prefix():
    with create_two_signer_cluster("--allow-counterparty") as cluster:
        [coordinator] = cluster.find_processes("coordinator")
        entries = (f'\n[[clients]]\nname = "{name}"\n{rules}\n' for name, rules in CLIENTS.items())
        append_text(get_config_path(coordinator), "".join(entries))
        require(reload_process(coordinator), "the reload failed")
        node, auditor = (create_client_tls(cluster, name) for name in CLIENTS)
        cluster.wait_until_signing("t")
        for nonce_id in ["tenant-a.1"] + ([] if IS_CONTROL else ["tenant-b.1"]):
            body = {"tree": "t", "channel": 1}
            answer = cluster.send_request("PUT", f"/v1/nonces/{nonce_id}", body, tls=node)
            require("error" not in answer, describe_answer(answer))

        answer = cluster.send_request("GET", "/v1/trees/t/nonces", tls=auditor)
        require("tenant-a.1" in answer.get("nonce_ids", ()), f"the list is {answer}")
        states = {
            nonce_id: describe_answer(
                cluster.send_request("GET", f"/v1/nonces/{nonce_id}", tls=auditor)
            )
            for nonce_id in answer["nonce_ids"]
        }
        check_promise(
            states == {"tenant-a.1": "live"},
            f'a client with id_prefix = "tenant-a." lists and queries {states}',
        )
