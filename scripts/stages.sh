# shellcheck shell=bash
# Functions that the test scripts share. They run in the repository's root. A stage that starts others is a script.

target_directory=$(realpath --canonicalize-missing "${CARGO_TARGET_DIR:-target}")
stage_names=()
stage_pids=()

# Runs COMMAND in the background, and keeps its output. Usage: start_stage NAME COMMAND...
start_stage() {
  mkdir -p "$target_directory/logs"
  (
    TIMEFORMAT="== $1: %0R s, %0U s of user time"
    time "${@:2}"
  ) &>"$target_directory/logs/$1.log" &
  stage_names+=("$1")
  stage_pids+=($!)
}

# Like start_stage, but COMMAND only gets the CPU time that tests leave.
start_idle_stage() {
  start_stage "$1" run_at_idle_priority "${@:2}"
}

run_at_idle_priority() {
  chrt --idle --pid 0 "$BASHPID"
  "$@"
}

# Waits for the started stages and prints their outputs. Fails if one of them has.
finish_stages() {
  local index failed_names=()
  for index in "${!stage_pids[@]}"; do
    wait "${stage_pids[index]}" || failed_names+=("${stage_names[index]}")
    cat "$target_directory/logs/${stage_names[index]}.log"
  done
  stage_names=() stage_pids=()
  ((${#failed_names[@]} == 0)) || { echo "failed stages: ${failed_names[*]}" >&2; return 1; }
}

# Starts a stage, and waits for it and the earlier ones.
run_stage() {
  start_stage "$@"
  finish_stages
}

# Compiles RocksDB, which Cargo would otherwise do again for each profile and target directory.
build_rocksdb() {
  cargo build --locked --release --package nestsig-store-rocksdb --target-dir "$target_directory/rocksdb" \
    --message-format json-render-diagnostics |
    jq -r 'select(.reason == "build-script-executed" and (.package_id | contains("librocksdb-sys"))).out_dir' |
    xargs -I{} cp --update --preserve=timestamps {}/librocksdb.a "$target_directory/rocksdb"
}

# Installs the tools and compiles RocksDB, once for this script and those that it starts.
prepare_builds() {
  [[ ! -v NESTSIG_BUILDS_PREPARED ]] || return 0
  scripts/install-packages jq
  start_stage tools scripts/install-test-tools
  [[ -v ROCKSDB_LIB_DIR ]] || start_stage rocksdb build_rocksdb
  finish_stages
  export ROCKSDB_LIB_DIR=${ROCKSDB_LIB_DIR:-$target_directory/rocksdb} ROCKSDB_STATIC=1 NESTSIG_BUILDS_PREPARED=1
}

# Builds the last release, from which the scenarios upgrade.
build_release() {
  local commit=21bc6881 directory=$target_directory/released
  [[ ! -x $directory/nestsig-$commit ]] || return 0
  mkdir -p "$directory/source"
  git archive $commit | tar -x -C "$directory/source"
  cargo build --locked --manifest-path "$directory/source/Cargo.toml" --target-dir "$directory/build" \
    --package nestsig --features fault-injection
  install "$directory/build/debug/nestsig" "$directory/nestsig-$commit"
  rm -r "$directory/source" "$directory/build"
}

build_scenario_programs() {
  cargo build --locked --release --target-dir "$target_directory/scenarios" \
    --package nestsig --package nestsig-approver --features nestsig/fault-injection
}

# Starts the builds of the programs that the scenarios run. No other build replaces them.
start_scenario_builds() {
  start_stage scenario-build build_scenario_programs
  start_stage release-build build_release
}
