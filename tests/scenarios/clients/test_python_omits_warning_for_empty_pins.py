"""Expected: with `"trees": {}`, which `nestsig init client` writes, Python warns that `sign` is
unverified, or refuses the call.

With `--control` the cluster file has no `trees`.
"""

import json
import warnings

import nestsig
from support.assertions import IS_CONTROL, check_promise
from support.cluster import create_two_signer_cluster


def test_python_omits_warning_for_empty_pins():
    with create_two_signer_cluster("--allow-counterparty") as cluster:
        document = {name: cluster.info[name] for name in ("coordinators", "client_tls")} | (
            {} if IS_CONTROL else {"trees": {}}
        )
        path = cluster.cluster_file.with_name("unpinned.json")
        path.write_text(json.dumps(document))
        with (
            warnings.catch_warnings(record=True) as caught,
            nestsig.Client(nestsig.Cluster.load(path)) as client,
        ):
            try:
                session = client.sign("s1", tree="t", message=b"hello")
            except nestsig.InvalidRequestError:
                session = None
    check_promise(
        caught or session is None,
        "Python returned a signature under the coordinator's own key without any warning",
    )
