"""Compiles coordinator.proto into the wheel.

A descriptor set, unlike generated Python code, works with any version of the protobuf runtime.
"""

import subprocess
import sys
from typing import Any

from hatchling.builders.hooks.plugin.interface import BuildHookInterface


class DescriptorHook(BuildHookInterface):
    def initialize(self, version: str, build_data: dict[str, Any]) -> None:
        output_path = "src/nestsig/descriptors.bin"
        arguments = ["-I.", f"--descriptor_set_out={output_path}", "coordinator.proto"]
        command = [sys.executable, "-m", "grpc_tools.protoc", *arguments]
        subprocess.run(command, cwd=self.root, check=True)
        build_data["artifacts"].append(output_path)
