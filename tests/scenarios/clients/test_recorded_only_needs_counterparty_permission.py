"""Expected: a client that may read a session can verify its record with `--recorded-only`.

An auditor has `calls = ["get-session"]` and `read_records_of`, and looks up a completed commitment
by its request, which has a `nonce_id`. With `--control` its `calls` also include `counterparty`,
which allows it to sign.
"""

import json
import tomllib

from support.assertions import IS_CONTROL, check_promise, require
from support.channels import create_completion, reserve_nonce
from support.cluster import create_two_signer_cluster
from support.commands import run_nestsig
from support.config import get_config_path, replace_text
from support.identities import ALL_CALLS, add_client
from support.processes import reload_process


def test_recorded_only_needs_counterparty_permission():
    with create_two_signer_cluster("--allow-counterparty") as cluster:
        [coordinator] = cluster.find_processes("coordinator")
        config_path = get_config_path(coordinator)
        owner = tomllib.loads(config_path.read_text())["clients"][0]["name"]
        auditor_file = add_client(cluster, "auditor")
        calls = ["get-session", "counterparty"] if IS_CONTROL else ["get-session"]
        replace_text(
            config_path,
            f'name = "auditor"\ncalls = {json.dumps(ALL_CALLS)}',
            f'name = "auditor"\ncalls = {json.dumps(calls)}\nread_records_of = ["{owner}"]',
        )
        require(reload_process(coordinator), "the auditor's entry is invalid")

        request = create_completion(reserve_nonce(cluster, "n1"), "n1")
        record = cluster.send_request("PUT", "/v1/counterparty-sessions/s1", request)
        require("signature" in record, f"the session was not signed: {record}")
        unverified = run_nestsig("session", "get", "--cluster", auditor_file, "s1")
        require(record["signature"] in unverified.stdout, "the auditor cannot read the session")

        options = [f"--{name.replace('_', '-')}={value}" for name, value in request.items()]
        lookup = run_nestsig(
            "sign", "--cluster", auditor_file, "--session-id=s1", "--recorded-only", *options
        )
    check_promise(
        record["signature"] in lookup.stdout,
        f"`session get` returns the record, but --recorded-only printed: {lookup.stderr.strip()}",
    )
