# shellcheck shell=bash
# Sourced by the scripts that need a local cluster without mounts. Requires MENDFS, the executable.
# Sets WORK_DIRECTORY and CLUSTER_DIRECTORY. The exit ends the script's jobs and the cluster, and deletes both.

WORK_DIRECTORY=$(mktemp --directory)
readonly WORK_DIRECTORY CLUSTER_DIRECTORY=$WORK_DIRECTORY/cluster
export MENDFS_CONFIG=$CLUSTER_DIRECTORY/cluster.toml
trap 'jobs -pr | xargs -r kill; "$MENDFS" cluster down "$CLUSTER_DIRECTORY" || true; rm -r "$WORK_DIRECTORY"' EXIT

# Usage: start_cluster SET_COUNT
start_cluster() { "$MENDFS" cluster up "$CLUSTER_DIRECTORY" --sets "$1" --mounts 0 >/dev/null; }
