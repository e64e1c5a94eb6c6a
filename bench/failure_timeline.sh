#!/usr/bin/env bash
# Publishes on one set at 70% of its peak while a server is killed, restarted and repaired. With --fixed-rate, it
# publishes and unlinks 1,250 frames a second instead. Writes the latencies of each second to OUTPUT_PREFIX.tsv,
# their plot to OUTPUT_PREFIX.png, and the slow calls, the servers' logs and the host's stalls to OUTPUT_PREFIX.log.
# Exits with status 1 if a publish exceeds 200 ms, or 50 ms with --fixed-rate. Requires jq and gnuplot.
# Usage: failure_timeline.sh EXECUTABLE OUTPUT_PREFIX [--fixed-rate]
set -euo pipefail

readonly MENDFS=$1 OUTPUT_PREFIX=$2 MODE=${3:-}
readonly HEALTHY_SECONDS=10 DOWN_SECONDS=5 PEAK_SECONDS=45
# shellcheck source=bench/temporary_cluster.sh
source "$(dirname "$0")/temporary_cluster.sh"
readonly REPORT=$WORK_DIRECTORY/report.json

publish_command=("$MENDFS" bench publish --clients 256 --json)
start_cluster 1
if [[ $MODE == --fixed-rate ]]; then
  publish_command+=(--unlink)
  rate=1250 limit_ms=50
else
  # The peak is that of the last 10 s, because a new set is faster until it drops its first tombstones.
  rate=$("${publish_command[@]}" --duration $PEAK_SECONDS |
    jq "[.timeline[$PEAK_SECONDS - 10:$PEAK_SECONDS][].publish_count] | 0.7 * add / length | round")
  limit_ms=200
fi

python3 "$(dirname "$0")/scenarios/host_probe.py" "$WORK_DIRECTORY" >"$CLUSTER_DIRECTORY/logs/host.log" &
"${publish_command[@]}" --rate "$rate" --duration 600 --log-calls-over $((limit_ms / 2)) \
  >"$REPORT" 2>"$CLUSTER_DIRECTORY/logs/load.log" &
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

echo "offered_per_second $rate, healed_at_second $healed_seconds, error_count $(jq .error_count "$REPORT")," \
  "max_ms $(jq '.max_ms | round' "$REPORT"), limit_ms $limit_ms"
(cd "$CLUSTER_DIRECTORY/logs" && grep '^\[' -- *) | sed -E 's/^([^:]*):(\[[^]]*\])/\2 \1/' | LC_ALL=C sort \
  >"$OUTPUT_PREFIX.log"
jq -r '.timeline[] | [.start_seconds, .p50_ms, .p99_ms, .max_ms] | @tsv' "$REPORT" >"$OUTPUT_PREFIX.tsv"
gnuplot -c "$(dirname "$0")/plot_timeline.gnuplot" "$OUTPUT_PREFIX".{tsv,png} \
  $HEALTHY_SECONDS $((HEALTHY_SECONDS + DOWN_SECONDS)) "$healed_seconds"
jq --exit-status ".max_ms <= $limit_ms" "$REPORT" >/dev/null
