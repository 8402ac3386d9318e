"""Expected: `backup save` of a coordinator's directory saves its records, or fails.

Trigger: the coordinator's configuration is not the directory's `config.toml`, as `--config`
permits. With `--control` it is.
"""

from support.api import create_uuid7, sign_until_recorded
from support.assertions import IS_CONTROL, check_promise
from support.cluster import create_two_signer_cluster
from support.commands import run_command
from support.config import get_config_path
from support.processes import stop_process
from support.store_witnesses import start_processes


def test_backup_without_config_omits_store():
    with create_two_signer_cluster() as cluster:
        [coordinator] = cluster.find_processes("coordinator")
        config_path, root = get_config_path(coordinator), cluster.cluster_file.parent
        stop_process(coordinator)
        new_path = config_path if IS_CONTROL else config_path.with_name("coordinator.toml")
        coordinator["command"][-1] = config_path.rename(new_path)
        start_processes(cluster, [coordinator])
        sign_until_recorded(cluster, create_uuid7())
        status, output = run_command(
            *("backup", "save", "--output-dir", root / "backup"),
            *("--identity-file", root / "backup.key", config_path.parent),
        )
        has_records = any((root / "backup").glob("*.backup"))
        check_promise(status != 0 or has_records, f"status 0 without the records: {output}")
