"""Fault: with an unescaped `@` in the password of the private `url_file`, the rest of the password
is taken for a host or an option, and the error prints it. A coordinator writes that error to its
log.

Expected: no output contains a part of the password. Trigger: the password `A@SECRET` for
`coordinator` and `store init`, and `A@B?SECRET=` for `config check`. SECRET has 64 characters,
which is too long for a DNS label, so no query is sent. With `--control` the password is
percent-encoded.
"""

import secrets
import socket
from urllib.parse import quote

from support.assertions import IS_CONTROL, check_promise
from support.cluster import create_two_signer_cluster
from support.commands import run_command
from support.config import get_config_path, replace_text


def test_postgres_password_in_error():
    secret, leaking_commands = secrets.token_hex(32), []
    with create_two_signer_cluster() as cluster, socket.socket() as closed_socket:
        [coordinator] = cluster.find_processes("coordinator")
        cluster.kill_process(coordinator)
        closed_socket.bind(("127.0.0.1", 0))
        config_path, port = get_config_path(coordinator), closed_socket.getsockname()[1]
        replace_text(
            config_path,
            'kind = "embedded"\ndirectory = "store"',
            'kind = "postgres"\nurl_file = "postgres.url"',
        )
        url_path = config_path.with_name("postgres.url")
        url_path.touch(0o600)
        for command, password in (
            ("coordinator --config", f"A@{secret}"),
            ("store init --config", f"A@{secret}"),
            ("config check", f"A@B?{secret}="),
        ):
            url_path.write_text(
                f"postgresql://nestsig:{quote(password) if IS_CONTROL else password}"
                f"@127.0.0.1:{port}/postgres?sslmode=disable"
            )
            _, output = run_command(*command.split(), config_path)
            print(output.splitlines()[-1].replace(secret, "SECRET"))
            leaking_commands += [command.removesuffix(" --config")] * (secret in output)
    check_promise(
        not leaking_commands,
        f"64 characters of the password appear in the output of {leaking_commands}",
    )
