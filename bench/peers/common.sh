# shellcheck shell=bash
# Shared by the peer scripts. Every daemon runs in a private network namespace that has only a loopback
# interface, and keeps its state and logs in WORK_DIRECTORY. Requires root and /dev/fuse.
# A peer script defines SERVER_ADDRESS, REQUIRED_COMMANDS, start_servers, start_mount and start_stopped_servers,
# and calls run_main.
set -euo pipefail

readonly SERVER_COUNT=12 MOUNT_COUNT=4

print_usage() {
  cat >&2 <<USAGE
usage: $0 COMMAND WORK_DIRECTORY [ARGUMENT]
  up    WORK_DIRECTORY PROFILE        start $SERVER_COUNT servers and mount WORK_DIRECTORY/mounts/0, 1, ...
  down  WORK_DIRECTORY                unmount and stop all processes; the data stays
  kill  WORK_DIRECTORY SERVER_INDEX   send SIGKILL to one server
  start WORK_DIRECTORY                start every stopped server
  pids  WORK_DIRECTORY server|client
USAGE
  exit 2
}

exit_with_error() {
  echo "$0: $*" >&2
  exit 1
}

# usage: wait_until TIMEOUT_SECONDS COMMAND...
wait_until() {
  local timeout_seconds=$1 deadline=$((SECONDS + $1))
  shift
  until "$@" >/dev/null 2>&1; do
    ((SECONDS < deadline)) || exit_with_error "timeout after $timeout_seconds s waiting for: $*"
    sleep 0.1
  done
}

run_in_network_namespace() { nsenter --net="/run/netns/$namespace" "$@"; }

# Only these scripts start processes in the network namespace, so membership identifies them.
list_pids() { ip netns pids "$namespace"; }

list_pids_by_role() {
  local pid role
  for pid in $(list_pids); do
    role=server
    if grep -qzF -- "$work_directory/mounts/" "/proc/$pid/cmdline" 2>/dev/null; then role=client; fi
    if [[ $role == "$1" ]]; then echo "$pid"; fi
  done
}

is_namespace_empty() { [[ -z $(list_pids) ]]; }

stop_cluster() {
  local mount_point pid
  for mount_point in "$work_directory"/mounts/*; do
    umount --lazy --no-canonicalize "$mount_point" 2>/dev/null || true
  done
  [[ -e /run/netns/$namespace ]] || return 0
  for pid in $(list_pids); do kill -KILL "$pid" 2>/dev/null || true; done
  wait_until 60 is_namespace_empty
  ip netns delete "$namespace"
}

# Prints the server process that has WORK_DIRECTORY/servers/SERVER_INDEX, or a path below it, as an argument.
get_server_pid() {
  local pid
  for pid in $(list_pids); do
    if grep -qzE -- "^$work_directory/servers/$1(/|$)" "/proc/$pid/cmdline" 2>/dev/null; then
      echo "$pid"
      return
    fi
  done
  return 1
}

start_cluster() {
  local index
  [[ -z $(ls -A "$work_directory" 2>/dev/null) ]] || exit_with_error "WORK_DIRECTORY=$work_directory is not empty"
  type ip "${REQUIRED_COMMANDS[@]}" >/dev/null || exit_with_error "install the packages that this script names"
  mkdir -p "$work_directory"/{servers,logs,mounts}
  ip netns add "$namespace"
  trap stop_cluster EXIT
  ip -n "$namespace" link set lo up
  ip -n "$namespace" address add "$SERVER_ADDRESS/32" dev lo
  start_servers "$1"
  for ((index = 0; index < MOUNT_COUNT; index++)); do
    mkdir "$work_directory/mounts/$index"
    start_mount "$work_directory/mounts/$index" "$work_directory/logs/mount-$index.log" "$1"
    wait_until 30 mountpoint -q "$work_directory/mounts/$index"
  done
  wait_until 60 dd if=/dev/urandom of="$work_directory/mounts/0/.ready" bs=4096 count=1 conv=fsync
  trap - EXIT
}

run_main() {
  (($# >= 2)) || print_usage
  work_directory=$(realpath -m "$2")
  namespace=peer-$(sha256sum <<<"$work_directory" | cut -c1-12)
  case $1 in
    up) start_cluster "${3:?PROFILE is required}" ;;
    down) stop_cluster ;;
    kill) kill -KILL "$(get_server_pid "${3:?SERVER_INDEX is required}")" ;;
    start) start_stopped_servers ;;
    pids) list_pids_by_role "${3:?server or client is required}" ;;
    *) print_usage ;;
  esac
}
