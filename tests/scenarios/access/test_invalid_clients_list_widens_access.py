"""After SIGHUP with an invalid file, a coordinator keeps its settings and applies `clients` only if
that list is valid by itself (docs/operations.md, Reloading). A list that `config check` rejects
must not give a client more access than it had.

Triggers: (1) a second [[clients]] entry with the same name; (2) an empty `id_prefix`.
"""

import secrets

from support.api import describe_answer, get_error_code, sign_as
from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import Cluster, write_topology
from support.commands import run_command
from support.config import get_config_path
from support.identities import create_client_tls
from support.processes import reload_process

ENTRY = (
    '\n[[clients]]\nname = "payments"\ncalls = ["sign"]\ntrees = ["t"]\nchannels = [{ first = '
    '0, last = 9 }]\nid_prefix = "pay:"\n'
)
INVALID_ENTRIES = {
    "duplicate name": ENTRY + '\n[[clients]]\nname = "payments"\ncalls = ["sign", "get-session"]\n',
    "empty id_prefix": ENTRY.replace('"pay:"', '""'),
}
FORBIDDEN_CALLS = {
    "other tree": ("pay:", {"tree": "treasury", "channel": 1}),
    "tree key": ("pay:", {}),
    "other prefix": ("treasury:", {"channel": 1}),
}


def test_invalid_clients_list_widens_access():
    with Cluster(
        write_topology(["a", "b", "c"], {}, {"t": ["a", "b"], "treasury": ["a", "c"]})
    ) as cluster:
        [coordinator] = cluster.find_processes("coordinator")
        config_path, tls = get_config_path(coordinator), create_client_tls(cluster, "payments")
        base_text, violations = config_path.read_text(), []
        for case, entries in INVALID_ENTRIES.items():
            config_path.write_text(base_text + ENTRY)
            require(reload_process(coordinator), "the restricted client is invalid")
            config_path.write_text(
                "unknown_field = 1\n" + base_text + ENTRY if IS_CONTROL else base_text + entries
            )
            require(
                run_command("config", "check", config_path)[0] != 0
                and not reload_process(coordinator),
                f"{case} is accepted",
            )
            for name, (prefix, fields) in FORBIDDEN_CALLS.items():
                answer = sign_as(cluster, tls, prefix + secrets.token_hex(8), **fields)
                if get_error_code(answer) != "unauthorized":
                    violations.append(f"{case}: {name} is {describe_answer(answer)}")
    check_promise(
        not violations,
        f"after a failed reload, {len(violations)} forbidden calls were accepted: {violations}",
    )
