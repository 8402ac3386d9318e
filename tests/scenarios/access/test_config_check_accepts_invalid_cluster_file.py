"""Fault: `config check cluster.json` parses only `client_tls`, so it prints "valid" for a file that
no client loads. Neither it nor a client rejects a tree name that appears twice in `trees`: `key`
silently derives the address from the last pin.

Expected (docs/configuration.md, docs/checklist.md): `config check` fails or warns about an unknown
field, an unusable pin, and two different pins under one name. With `--control` the file is
unchanged, and must be accepted.
"""

import json

from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import Cluster, write_topology
from support.commands import run_nestsig


def test_config_check_accepts_invalid_cluster_file():
    with Cluster(
        write_topology(["a", "b", "c"], {}, {"t": ["a", "b"], "u": ["b", "c"]})
    ) as cluster:
        fields = {name: cluster.info[name] for name in ("coordinators", "client_tls", "trees")}
        texts = (
            {"no change": json.dumps(fields)}
            if IS_CONTROL
            else {
                "an unknown field": json.dumps({**fields, "revoked_keys": ["00" * 32]}),
                "a pin that is not a key": json.dumps(
                    {**fields, "trees": {"t": [key[:-1] for key in fields["trees"]["t"]]}}
                ),
                "a repeated tree name": json.dumps(fields).replace('"u":', '"t":'),
            }
        )
        path, expected_key, problems = (
            cluster.cluster_file.with_name("edited.json"),
            cluster.get_key("t", channel=7),
            [],
        )
        for name, text in texts.items():
            path.write_text(text)
            check, key = (
                run_nestsig("config", "check", path),
                run_nestsig("key", "--cluster", path, "--tree", "t", "--channel", 7),
            )
            is_accepted = check.returncode == 0 and not check.stderr
            require(is_accepted or not IS_CONTROL, f"{check.stderr.strip()}")
            if is_accepted and expected_key not in key.stdout:
                problems.append(
                    f"{name} (`key` "
                    f"{'fails' if key.returncode else 'prints the key of the last pin'})"
                )
    check_promise(not problems, f"config check accepts {'; '.join(problems)}")
