"""Reads and edits the files of a node."""

import tomllib
from pathlib import Path

from support.assertions import require


def get_config_path(process):
    return Path(process["data_dir"]) / "config.toml"


def get_store_directory(process):
    return (
        Path(process["data_dir"])
        / tomllib.loads(get_config_path(process).read_text())["store"]["directory"]
    )


def get_listen_address(process):
    config = tomllib.loads(get_config_path(process).read_text())
    return config.get("listen") or config["store"]["listen"]


def replace_text(path, old, new):
    require(old in path.read_text(), f"{path.name} does not contain {old!r}")
    path.write_text(path.read_text().replace(old, new))


def append_text(path, text):
    path.write_text(path.read_text() + text)


def set_store_options(process, **options):
    lines = "".join(f"{name} = {value}\n" for name, value in options.items())
    replace_text(get_config_path(process), "[store]\n", "[store]\n" + lines)
