#!/usr/bin/env bash
# Runs a MooseFS 3 cluster (one master, 12 chunkservers, goal 3). Profiles:
#   default  no server calls fsync before it acknowledges
#   durable  HDD_FSYNC_BEFORE_CLOSE=1 and CHANGELOG_SAVE_MODE=2
#   strict   durable, and mounts cache neither names, attributes nor bytes
# Debian packages: moosefs-master moosefs-chunkserver moosefs-client moosefs-cli iproute2.
# shellcheck source=bench/peers/common.sh
source "$(dirname "$0")/common.sh"

readonly REQUIRED_COMMANDS=(mfsmaster mfschunkserver mfsmount mfscli)
readonly SERVER_ADDRESS=10.255.0.1 # MooseFS rejects 127.0.0.0/8; assigned to the private loopback interface.

print_common_config() {
  printf '%s\n' "WORKING_USER = root" "WORKING_GROUP = root" "NICE_LEVEL = $(nice)" "DISABLE_OOM_KILLER = 0" "DATA_PATH = $1"
}

are_chunkservers_registered() {
  (($(run_in_network_namespace mfscli -H "$SERVER_ADDRESS" -SCS -s, -p | grep -c '^chunk servers.*,3\.0\.') >= SERVER_COUNT))
}

start_stopped_servers() {
  local directory
  for directory in "$work_directory"/servers/*; do
    get_server_pid "${directory##*/}" >/dev/null ||
      run_in_network_namespace mfschunkserver -c "$directory/mfschunkserver.cfg" start >>"$directory/start.log" 2>&1
  done
  wait_until 60 are_chunkservers_registered
}

start_servers() {
  local index directory=$work_directory/master chunk_fsync changelog_mode
  case $1 in
    default) chunk_fsync=0 changelog_mode=0 ;;
    durable | strict) chunk_fsync=1 changelog_mode=2 ;;
    *) exit_with_error "PROFILE=$1 must be default, durable or strict" ;;
  esac
  mkdir "$directory"
  printf 'MFSM NEW' >"$directory/metadata.mfs"
  echo "* / rw,alldirs,admin,maproot=0:0" >"$directory/mfsexports.cfg"
  touch "$directory/mfstopology.cfg"
  cat >"$directory/mfsmaster.cfg" <<CONFIG
$(print_common_config "$directory")
EXPORTS_FILENAME = $directory/mfsexports.cfg
TOPOLOGY_FILENAME = $directory/mfstopology.cfg
CHANGELOG_SAVE_MODE = $changelog_mode
CONFIG
  run_in_network_namespace mfsmaster -c "$directory/mfsmaster.cfg" start >"$directory/start.log" 2>&1

  for ((index = 0; index < SERVER_COUNT; index++)); do
    directory=$work_directory/servers/$index
    mkdir -p "$directory/chunks"
    echo "$directory/chunks" >"$directory/mfshdd.cfg"
    cat >"$directory/mfschunkserver.cfg" <<CONFIG
$(print_common_config "$directory")
HDD_CONF_FILENAME = $directory/mfshdd.cfg
HDD_FSYNC_BEFORE_CLOSE = $chunk_fsync
MASTER_HOST = $SERVER_ADDRESS
CSSERV_LISTEN_PORT = $((9500 + index))
CONFIG
  done
  start_stopped_servers
}

# usage: start_mount MOUNT_POINT LOG_PATH PROFILE
start_mount() {
  local options
  options=mfsnice=$(nice),mfsallowoomkiller
  if [[ $3 == strict ]]; then
    options+=,mfsattrcacheto=0,mfsentrycacheto=0,mfsdirentrycacheto=0,mfsnegentrycacheto=0,mfscachemode=DIRECT
  fi
  run_in_network_namespace mfsmount "$1" -H "$SERVER_ADDRESS" -o "$options" >"$2" 2>&1
  run_in_network_namespace mfssetgoal 3 "$1"
  run_in_network_namespace mfssettrashtime 0 "$1"
}

run_main "$@"
