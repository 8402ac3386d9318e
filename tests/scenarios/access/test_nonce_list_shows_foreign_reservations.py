"""Several clients list the reservations of two trees that share a signer.

Expected: each gets only the IDs that it may read, of the tree that it names. A client without that
tree or without the call `counterparty` is rejected, and so is a malformed page token.
"""

from support.api import describe_answer
from support.assertions import check_promise, require
from support.cluster import Cluster, write_topology
from support.config import append_text, get_config_path
from support.identities import create_client_tls
from support.processes import reload_process

CLIENTS = {
    "owner": 'calls = ["counterparty"]',
    "other": 'calls = ["counterparty"]\ntrees = ["t"]',
    "auditor": 'calls = ["counterparty"]\nread_records_of = ["owner"]',
    "wallet": 'calls = ["sign"]\nread_records_of = ["owner"]',
}


def test_nonce_list_shows_foreign_reservations() -> None:
    topology = write_topology(list("abc"), {}, {"t": ["a", "b"], "u": ["a", "c"]})
    with Cluster(topology, "--allow-counterparty") as cluster:
        [coordinator] = cluster.find_processes("coordinator")
        entries = (f'\n[[clients]]\nname = "{name}"\n{rules}\n' for name, rules in CLIENTS.items())
        append_text(get_config_path(coordinator), "".join(entries))
        require(reload_process(coordinator), "the reload failed")
        contexts = {name: create_client_tls(cluster, name) for name in CLIENTS}
        for name, tree in (("owner", "t"), ("owner", "u"), ("other", "t")):
            cluster.wait_until_signing(tree)
            path, body = f"/v1/nonces/{name}-{tree}", {"tree": tree, "channel": 1}
            answer = cluster.send_request("PUT", path, body, tls=contexts[name])
            require("error" not in answer, describe_answer(answer))

        for name, path, expected in (
            ("owner", "t/nonces", ["owner-t"]),
            ("owner", "u/nonces", ["owner-u"]),
            ("other", "t/nonces", ["other-t"]),
            ("auditor", "t/nonces", ["owner-t"]),
            ("other", "u/nonces", "unauthorized"),
            ("wallet", "t/nonces", "unauthorized"),
            ("owner", "t/nonces?page_token=00", "invalid_request"),
        ):
            answer = cluster.send_request("GET", f"/v1/trees/{path}", tls=contexts[name])
            actual = answer["nonce_ids"] if "nonce_ids" in answer else describe_answer(answer)
            check_promise(actual == expected, f"{name} gets {answer} from {path}")
