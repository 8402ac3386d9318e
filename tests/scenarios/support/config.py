"""Reads and edits the files of a node."""

import contextlib
import json
import shutil
import tomllib
from pathlib import Path

from support.assertions import require
from support.concurrency import wait_until


def get_config_path(process):
    return Path(process["data_dir"]) / "config.toml"


def get_store_directory(process):
    return (
        Path(process["data_dir"])
        / tomllib.loads(get_config_path(process).read_text())["store"]["directory"]
    )


def record_trees(config_path, text=None):
    """Add the trees of a coordinator's configuration to its history, as release 21bc6881 did even
    for a reused name. `text` replaces the file's contents."""
    config = tomllib.loads(text or config_path.read_text())
    keys = {child["name"]: child["key"] for child in config["children"]}
    with open(config_path.with_name("trees.store.bookmark"), "a") as history:
        for tree, names in config["trees"].items():
            definition = {"tree": tree, "child_keys": [keys[name] for name in names]}
            print(json.dumps(definition), file=history)


def get_listen_address(process):
    config = tomllib.loads(get_config_path(process).read_text())
    return config.get("listen") or config["store"]["listen"]


def copy_live_directory(source, destination):
    """Copy the files of a running node as they were at one moment, as a disk snapshot does."""

    def list_file_sizes():
        return {path: path.stat().st_size for path in source.rglob("*")}

    def try_copy():
        shutil.rmtree(destination, ignore_errors=True)
        with contextlib.suppress(FileNotFoundError, shutil.Error):
            sizes = list_file_sizes()
            shutil.copytree(source, destination)
            return list_file_sizes() == sizes

    require(wait_until(try_copy, 15), f"{source} changed during every copy")


def replace_text(path, old, new):
    require(old in path.read_text(), f"{path.name} does not contain {old!r}")
    path.write_text(path.read_text().replace(old, new))


def append_text(path, text):
    path.write_text(path.read_text() + text)


def set_store_options(process, **options):
    lines = "".join(f"{name} = {value}\n" for name, value in options.items())
    replace_text(get_config_path(process), "[store]\n", "[store]\n" + lines)
