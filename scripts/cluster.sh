# shellcheck shell=bash
# Sourced by scripts that run a development cluster in the background.

# Runs `nestsig dev up` in a data directory and returns once it can sign. Sets `cluster_pid`.
# Arguments: the nestsig binary, the data directory, and further options of `dev up`.
start_cluster() {
  local nestsig=$1 data_directory=$2
  shift 2
  mkdir -p "$data_directory"
  local start_marker=$data_directory/.started
  touch "$start_marker"
  "$nestsig" dev up --data-dir "$data_directory" "$@" >&2 &
  cluster_pid=$!
  until [[ $data_directory/cluster.json -nt $start_marker ]]; do
    kill -0 "$cluster_pid" 2>/dev/null || return 1
    sleep 0.1
  done
}

stop_cluster() {
  if [[ -n ${cluster_pid:-} ]] && kill "$cluster_pid" 2>/dev/null; then
    wait "$cluster_pid" || true
  fi
}
