#!/usr/bin/env bash
# Runs an instrumented mendfs through publishing, deletion, large frames and a repair, and merges its counters
# into the profile for the `optimized` preset. Needs no mount. See journal/publish-cpu.md.
# Usage: train_profile.sh EXECUTABLE OUTPUT_FILE
set -euo pipefail

readonly MENDFS=$1 OUTPUT_FILE=$2
# shellcheck source=bench/temporary_cluster.sh
source "$(dirname "$0")/temporary_cluster.sh"
export LLVM_PROFILE_FILE=$WORK_DIRECTORY/profiles/%p.profraw

# Threads would contend for the counters. Fixed counts keep the profile independent of the machine's speed.
publish_frames() { "$MENDFS" bench publish --threads 1 --json "$@" >/dev/null; }

start_cluster 2
publish_frames --count 20000 --clients 256
publish_frames --count 5000 --clients 64 --random-names --unlink
"$MENDFS" cluster kill "$CLUSTER_DIRECTORY" 0
publish_frames --count 10000 --clients 64 --publish-file
publish_frames --count 16 --clients 4 --size 8M
"$MENDFS" cluster start "$CLUSTER_DIRECTORY" 0
"$MENDFS" heal wait --timeout 300 >/dev/null
# A process writes its counters when it exits.
"$MENDFS" cluster down "$CLUSTER_DIRECTORY"
llvm-profdata-19 merge --output "$OUTPUT_FILE" "$WORK_DIRECTORY/profiles"
