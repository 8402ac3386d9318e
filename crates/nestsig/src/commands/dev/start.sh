#!/bin/sh
# Starts this host's processes in the background, except those that are already running.
# NESTSIG is the absolute path of the binary, if it is not on PATH.
# With --init-store, the host of the first coordinator first creates a store that was not copied to it.
set -eu
cd "$(dirname "$0")"
# Nodes refuse secrets that other users can read, and not every copy preserves modes.
chmod -R go-rwx .
binary=$(command -v "${NESTSIG:-nestsig}") || { echo "${NESTSIG:-nestsig}: not found" >&2; exit 1; }

# Usage: create_store ARGUMENT...
# It creates one store at most, so a repeat neither fails nor replaces a lost store.
create_store() {
    [ ! -e store-created ] || return 0
    "$binary" store init "$@"
    touch store-created
}

# Usage: start_process LOG_PATH ARGUMENT...
# The process holds a lock on its log while it runs, and its ID is in process.pid beside the log.
start_process() {
    log_path=$1
    shift
    (
        flock --nonblock 1 || exit 0
        nohup "$binary" "$@" </dev/null 2>&1 &
        echo $! >"${log_path%.log}.pid"
    ) >>"$log_path"
}

