"""Fault: a reload rejects another node's configuration because of `node.name`, and then installs
its `[policy]`, `parents`, `signers` and `clients`.

Expected: a file that names another node grants nothing. A request that was not signed before that
reload is not signed after it. Trigger: a node runs with one restriction. Its config.toml is
replaced by one with another `node.name` and no restriction, and SIGHUP follows. With `--control`
the other node's file has the restriction too.
"""

import secrets
import time

from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.concurrency import wait_until
from support.config import get_config_path, replace_text
from support.processes import reload_process

RESTRICTIONS = {
    "policy.channels": (
        "signer",
        'kind = "allow-all"',
        'kind = "rules"\nchannels = [{ first = 0, last = 9 }]',
    ),
    "policy.frozen": ("signer", 'kind = "allow-all"', 'kind = "allow-all"\nfrozen = true'),
    "parents": ("signer", 'parents = ["coordinator"]', 'parents = ["other-parent"]'),
    "signers": ("witness", 'signers = ["a", "b"]', 'signers = ["b"]'),
    "clients": ("coordinator", 'name = "client"', 'name = "other-client"'),
}


def is_signed(cluster):
    return "signature" in cluster.sign(
        secrets.token_hex(16), "t", b"x", channel=777, timeout_ms=500
    )


def is_restriction_removed(role, original_text, restricted_text):
    with create_two_signer_cluster() as cluster:
        cluster.wait_until_signing("t")
        for process in cluster.find_processes(role):
            replace_text(get_config_path(process), original_text, restricted_text)
            require(reload_process(process), f"{restricted_text!r} is invalid")
        time.sleep(0.5)
        require(not is_signed(cluster), f"{restricted_text!r} has no effect")
        for process in cluster.find_processes(role):
            replace_text(
                get_config_path(process),
                f'[node]\nname = "{process["name"]}"',
                '[node]\nname = "other-node"',
            )
            if not IS_CONTROL:
                replace_text(get_config_path(process), restricted_text, original_text)
            require(not reload_process(process), "the reload succeeded")
        return wait_until(lambda: is_signed(cluster), 4)


def test_other_nodes_config_is_applied():
    removed_names = [
        name for name, restriction in RESTRICTIONS.items() if is_restriction_removed(*restriction)
    ]
    check_promise(
        not removed_names,
        f"a rejected file of another node widened {', '.join(removed_names)}, and the tree signed",
    )
