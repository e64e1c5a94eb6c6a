#!/usr/bin/env bash
# Publishes on one set at 70% of its peak while a server is killed, restarted and repaired. Writes the latencies
# of each second to OUTPUT_PREFIX.tsv and their plot to OUTPUT_PREFIX.png. Requires jq and gnuplot.
# Usage: failure_timeline.sh EXECUTABLE OUTPUT_PREFIX
set -euo pipefail

readonly MENDFS=$1 OUTPUT_PREFIX=$2
readonly HEALTHY_SECONDS=10 DOWN_SECONDS=5 PEAK_SECONDS=45
# shellcheck source=bench/temporary_cluster.sh
source "$(dirname "$0")/temporary_cluster.sh"
readonly REPORT=$WORK_DIRECTORY/report.json

publish_command=("$MENDFS" bench publish --clients 256 --json)
start_cluster 1
# The peak is that of the last 10 s, because a new set is faster until it drops its first tombstones.
rate=$("${publish_command[@]}" --duration $PEAK_SECONDS |
  jq "[.timeline[$PEAK_SECONDS - 10:$PEAK_SECONDS][].publish_count] | 0.7 * add / length | round")

"${publish_command[@]}" --rate "$rate" --duration 600 >"$REPORT" &
load_id=$!
SECONDS=0
sleep $HEALTHY_SECONDS
"$MENDFS" cluster kill "$CLUSTER_DIRECTORY" 1
sleep $DOWN_SECONDS
"$MENDFS" cluster start "$CLUSTER_DIRECTORY" 1
"$MENDFS" heal wait --timeout 300 >/dev/null
healed_seconds=$SECONDS
sleep $DOWN_SECONDS
kill -INT $load_id
wait $load_id || true # The report counts the errors.

echo "offered_per_second $rate, healed_at_second $healed_seconds, error_count $(jq .error_count "$REPORT")"
jq -r '.timeline[] | [.start_seconds, .p50_ms, .p99_ms, .max_ms] | @tsv' "$REPORT" >"$OUTPUT_PREFIX.tsv"
gnuplot -c "$(dirname "$0")/plot_timeline.gnuplot" "$OUTPUT_PREFIX".{tsv,png} \
  $HEALTHY_SECONDS $((HEALTHY_SECONDS + DOWN_SECONDS)) "$healed_seconds"
