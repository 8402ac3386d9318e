"""After a reload, "connections that are no longer authorized close at once" (docs/operations.md,
Reloading). A client that was removed from `[[clients]]` must not receive signatures that are
produced seconds later.

Trigger: the client is removed while its 40 sessions wait for a signer's rate limit. The control
revokes its key instead.
"""

import contextlib
import hashlib
import http.client
import threading
import time

from cryptography import x509
from cryptography.hazmat.primitives import serialization

from support.api import open_connection, send_call
from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.config import get_config_path
from support.identities import add_client, load_tls_context
from support.processes import reload_process, set_policy


def test_removed_client_still_receives_signatures():
    def send_session(index):
        with contextlib.suppress(OSError, http.client.HTTPException):
            answer = send_call(
                open_connection(cluster, tls=tls),
                "PUT",
                f"/v1/sessions/session-{index}",
                {"tree": "t", "message": "00", "timeout_ms": 60000},
            )
            if "signature" in answer:
                signed_times.append(time.monotonic())

    with create_two_signer_cluster() as cluster:
        [coordinator], signed_times = cluster.find_processes("coordinator"), []
        config_path, original_text = (
            get_config_path(coordinator),
            get_config_path(coordinator).read_text(),
        )
        directory = add_client(cluster, "compromised").parent
        tls, threads = (
            load_tls_context(directory),
            [threading.Thread(target=send_session, args=(index,)) for index in range(40)],
        )
        set_policy(
            cluster.find_processes("signer", "a")[0],
            'kind = "rules"\nmax_signatures_per_second = 5',
        )
        for thread in threads:
            thread.start()
        time.sleep(1)
        key = x509.load_pem_x509_certificate((directory / "tls.crt").read_bytes()).public_key()
        pin = hashlib.sha256(
            key.public_bytes(
                serialization.Encoding.DER, serialization.PublicFormat.SubjectPublicKeyInfo
            )
        ).hexdigest()
        config_path.write_text(
            config_path.read_text().replace("[tls]\n", f'[tls]\nrevoked_keys = ["{pin}"]\n')
            if IS_CONTROL
            else original_text
        )
        require(
            reload_process(coordinator) and 0 < len(signed_times) < 30,
            "the reload failed, or no session was waiting",
        )
        reloaded_at = time.monotonic()
        for thread in threads:
            thread.join()
    delays_s = [
        signed_at - reloaded_at for signed_at in signed_times if signed_at > reloaded_at + 1
    ]
    check_promise(
        not delays_s,
        f"the client received {len(delays_s)} signatures more than 1 s after the reload, the "
        f"last after {max(delays_s, default=0):.1f} s",
    )
