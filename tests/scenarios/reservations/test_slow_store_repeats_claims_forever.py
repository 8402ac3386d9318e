"""Each write to the PostgreSQL store of two coordinators takes 1 s. A client sends a session with a
reserved nonce with a timeout of 3 s, and repeats it with one of 25 s.

Expected: the repeat returns the signature, since an ordinary session needs about 2 s on that store.
With `--control`, the first call has a timeout of 8 s.
"""

from support.api import describe_answer, send_long_request
from support.assertions import IS_CONTROL, check_promise, require
from support.channels import create_completions
from support.postgres import execute_sql, start_cluster, start_on_new_store, start_server

PATH = "/v1/counterparty-sessions/s"
FIRST_TIMEOUT_MS = 8000 if IS_CONTROL else 3000
DELAY_WRITES = """
    CREATE FUNCTION delay_write() RETURNS trigger LANGUAGE plpgsql
        AS $$BEGIN PERFORM pg_sleep(1); RETURN NULL; END$$;
    CREATE TRIGGER delay_write BEFORE INSERT ON nestsig_records EXECUTE FUNCTION delay_write()
"""


def test_slow_store_repeats_claims_forever() -> None:
    with start_cluster("--allow-counterparty", "--coordinators", 2) as (cluster, root, stack):
        port, _ = start_server(cluster, stack, root / "primary")
        start_on_new_store(cluster, [[port], [port]])
        cluster.wait_until_signing("t")
        [body] = create_completions(cluster, 1)
        execute_sql(port, DELAY_WRITES)
        ordinary_body = {"tree": "t", "message": "00", "timeout_ms": 20000}
        ordinary = send_long_request(cluster, "PUT", "/v1/sessions/ordinary", ordinary_body)
        require("signature" in ordinary, f"{ordinary=}")

        for timeout_ms in (FIRST_TIMEOUT_MS, 25000):
            answer = send_long_request(cluster, "PUT", PATH, {**body, "timeout_ms": timeout_ms})
        claim_count = execute_sql(
            port, "SELECT count(*) FROM nestsig_records WHERE get_byte(key, 0) = ascii('c')"
        )
    check_promise("signature" in answer, f"{describe_answer(answer)}, {claim_count=}")
