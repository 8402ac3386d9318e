"""An operator's steps after the loss of an embedded store."""

import shutil

from support.assertions import require
from support.commands import run_command, run_setup_command
from support.config import get_config_path, get_store_directory
from support.processes import is_running, stop_process


def create_backup(coordinator):
    config_path = get_config_path(coordinator)
    output = config_path.with_name("records.backup")
    run_setup_command("store", "backup", "--config", config_path, "--output", output)
    return output


def delete_store(coordinator):
    if is_running(coordinator):
        stop_process(coordinator)
    shutil.rmtree(get_store_directory(coordinator))


def restore_backup(coordinator, backup_path):
    delete_store(coordinator)
    directory = get_store_directory(coordinator)
    run_setup_command("store", "restore", "--input", backup_path, "--directory", directory)


def try_recover_store(coordinator, *options):
    """Return the exit status and the output of `store recover`."""
    config_path = get_config_path(coordinator)
    return run_command("store", "recover", "--config", config_path, "--accept-data-loss", *options)


def recover_store(coordinator, *options):
    status, output = try_recover_store(coordinator, *options)
    require(status == 0, f"store recover exited with {status}: {output}")
    return output
