#!/bin/bash
# Renders an animation from three mounts into one directory while a server is killed and healed, and then
# validates every frame. See README.md.
set -euo pipefail

readonly MENDFS=${MENDFS_BINARY:-$(dirname "$0")/../../build/mendfs}
readonly FRAME_COUNT=48 MOUNT_COUNT=3
cluster_directory=$(mktemp -d)
declare -A renderer_process_ids=()

get_shot_directory() { echo "$cluster_directory/mounts/$1/shot"; }

clean_up() {
  if ((${#renderer_process_ids[@]} > 0)); then kill "${renderer_process_ids[@]}" || true; fi
  "$MENDFS" cluster down "$cluster_directory" >/dev/null && rm -r "$cluster_directory"
}

run_blender() { exec blender --background --factory-startup --python-exit-code 1 "$@" >/dev/null; }

count_frames() { find "$(get_shot_directory 0)/frames" -name '*.exr' | wc -l; }

wait_for_frames() {
  while (($(count_frames) < $1)); do
    if [[ -z $(jobs -pr) ]]; then
      echo "the renderers exited after $(count_frames) of $FRAME_COUNT frames" >&2
      exit 1
    fi
    sleep 0.1
  done
}

# Decodes every pixel, which fails on a truncated or damaged file, and prints a hash of the pixels.
hash_frame() { oiiotool --hash "$1" --fixnan error --printstats | grep -o 'SHA-1: .*'; }

trap clean_up EXIT
"$MENDFS" cluster up "$cluster_directory" --sets 1 --mounts "$MOUNT_COUNT" >/dev/null
mkdir -p "$(get_shot_directory 0)/frames"
(run_blender --python "$(dirname "$0")/scene.py" -- "$(get_shot_directory 0)/scene.blend" "$FRAME_COUNT")

echo "Rendering $FRAME_COUNT frames on $MOUNT_COUNT mounts"
for ((mount_index = 0; mount_index < MOUNT_COUNT; ++mount_index)); do
  run_blender "$(get_shot_directory "$mount_index")/scene.blend" --render-output '//frames/####' --threads 2 \
    --frame-start $((mount_index + 1)) --frame-jump "$MOUNT_COUNT" --render-anim &
  renderer_process_ids[$mount_index]=$!
done

wait_for_frames $((FRAME_COUNT / 4))
echo "Killing server 0 after $(count_frames) frames"
"$MENDFS" cluster kill "$cluster_directory" 0
wait_for_frames $((FRAME_COUNT / 2))
echo "Restarting server 0 after $(count_frames) frames"
"$MENDFS" cluster start "$cluster_directory" 0
for mount_index in "${!renderer_process_ids[@]}"; do
  wait "${renderer_process_ids[$mount_index]}"
  unset "renderer_process_ids[$mount_index]"
done
"$MENDFS" heal wait --config "$cluster_directory/cluster.toml"

echo "Killing server 1, so that every read needs the healed server"
"$MENDFS" cluster kill "$cluster_directory" 1
distinct_count=$(for ((frame = 1; frame <= FRAME_COUNT; ++frame)); do
  # The mount differs from the one that rendered the frame.
  hash_frame "$(get_shot_directory $((frame % MOUNT_COUNT)))/frames/$(printf %04d "$frame").exr" || exit 1
done | sort -u | wc -l)
if ((distinct_count != FRAME_COUNT)); then
  echo "only $distinct_count of $FRAME_COUNT frames are distinct" >&2
  exit 1
fi
echo "All $FRAME_COUNT frames are valid and distinct"
