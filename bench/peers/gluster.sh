#!/usr/bin/env bash
# Runs a GlusterFS distributed-replicated volume (4 x 3). Profiles: default, tuned.
# Debian packages: glusterfs-server glusterfs-client iproute2.
# shellcheck source=bench/peers/common.sh
source "$(dirname "$0")/common.sh"

readonly REQUIRED_COMMANDS=(glusterd glusterfs)
readonly VOLUME=frames
readonly SERVER_ADDRESS=127.0.0.2 # The gluster CLI rejects 127.0.0.1 as a brick host.

# GlusterFS has compiled-in state paths, so a private mount namespace redirects them to work_directory.
run_in_server_namespace() {
  # shellcheck disable=SC2016
  run_in_network_namespace unshare --mount bash -ec '
    mkdir -p /var/lib/glusterd /var/log/glusterfs "$1/run/gluster"
    mount --bind "$1/state" /var/lib/glusterd
    mount --bind "$1/logs" /var/log/glusterfs
    mount --bind "$1/run" /run
    shift
    exec "$@"' bash "$work_directory" "$@"
}

run_cli() { run_in_server_namespace gluster --mode=script "$@"; }

are_bricks_online() {
  local volume_status
  volume_status=$(run_cli volume status "$VOLUME" --xml) && [[ $volume_status != *'<status>0</status>'* ]]
}

# The "metadata-cache" and "nl-cache" option groups, plus the upstream small-file recommendations.
# None of these options changes fsync handling.
list_tuned_options() {
  echo features.cache-invalidation=on features.cache-invalidation-timeout=600 \
    performance.stat-prefetch=on performance.cache-invalidation=on performance.md-cache-timeout=600 \
    network.inode-lru-limit=200000 performance.nl-cache=on performance.nl-cache-timeout=600 \
    performance.nl-cache-positive-entry=on cluster.lookup-optimize=on \
    performance.readdir-ahead=on performance.parallel-readdir=on performance.qr-cache-timeout=600 \
    client.event-threads=4 server.event-threads=4
}

start_servers() {
  local index option bricks=() options=()
  [[ $1 == default || $1 == tuned ]] || exit_with_error "PROFILE=$1 must be default or tuned"
  mkdir "$work_directory"/{state,run}
  cat >"$work_directory/glusterd.vol" <<CONFIG
volume management
    type mgmt/glusterd
    option working-directory /var/lib/glusterd
    option transport-type socket
    option transport.address-family inet
    option transport.socket.keepalive-time 10
    option transport.socket.keepalive-interval 2
    option transport.socket.read-fail-log off
    option transport.socket.listen-port 24007
    option ping-timeout 0
    option event-threads 1
    option max-port 60999
end-volume
CONFIG
  run_in_server_namespace glusterd --volfile="$work_directory/glusterd.vol" --pid-file=/run/gluster/glusterd.pid
  wait_until 30 run_cli volume list

  for ((index = 0; index < SERVER_COUNT; index++)); do bricks+=("$SERVER_ADDRESS:$work_directory/servers/$index"); done
  run_cli volume create "$VOLUME" replica 3 "${bricks[@]}" force
  if [[ $1 == tuned ]]; then
    for option in $(list_tuned_options); do options+=("${option%%=*}" "${option#*=}"); done
    run_cli volume set "$VOLUME" "${options[@]}"
  fi
  start_stopped_servers
}

try_start_bricks() { run_cli volume start "$VOLUME" force && (wait_until 5 are_bricks_online); }

# glusterd starts no brick that it still believes to be running, so the request is repeated.
start_stopped_servers() { wait_until 60 try_start_bricks; }

# usage: start_mount MOUNT_POINT LOG_PATH
start_mount() {
  run_in_network_namespace glusterfs --volfile-server="$SERVER_ADDRESS" --volfile-id="$VOLUME" --log-file="$2" "$1"
}

run_main "$@"
