"""Injects disk faults into a coordinator through disk_faults.c."""

import mmap
import signal
import struct
from pathlib import Path

from support.commands import compile_preload
from support.config import get_store_directory
from support.processes import restart_with


class FaultyDisk:
    """Controls the syncs and writes of one coordinator's store directory."""

    def __init__(self, cluster, process):
        self.cluster, self.process, self.child = cluster, process, None
        self.library = compile_preload("disk_faults")
        self.control_path = Path(process["data_dir"]) / "fault.control"
        self.journal_path = Path(process["data_dir"]) / "fault.journal"
        self.control_path.write_bytes(bytes(80))
        with open(self.control_path, "r+b") as control_file:
            self.control = mmap.mmap(control_file.fileno(), 80)

    def set_faults(
        self, sync_delay_ms=0, sync_errno=0, write_errno=0, is_full=False, path_filter=""
    ):
        self.control[:] = struct.pack(
            "iiii64s", sync_delay_ms, sync_errno, write_errno, is_full, path_filter.encode()
        )

    def stop_process(self, signal_number=signal.SIGKILL):
        if self.child:
            self.child.send_signal(signal_number)
            self.child.wait()
        elif self.process["pid"]:
            self.cluster.kill_process(self.process)
        self.child = self.process["pid"] = None

    def start_process(self, **variables):
        directory = variables.get("FAULT_STORE_DIRECTORY") or get_store_directory(self.process)
        environment = {
            "LD_PRELOAD": str(self.library),
            "FAULT_CONTROL_FILE": str(self.control_path),
            "FAULT_JOURNAL_FILE": str(self.journal_path),
            "FAULT_STORE_DIRECTORY": str(Path(directory).resolve()),
            **variables,
        }
        with open(Path(self.process["data_dir"]) / "process.log", "a") as log:
            self.child = restart_with(self.cluster, self.process, log, environment=environment)
