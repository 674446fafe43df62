#!/usr/bin/env bash
# Runs bench/workloads/soak.yaml on a new cluster, and prints its use of resources once a minute.
# It fails if a promise is violated or a node is evicted. Arguments go to "roomd bench".
# It needs Linux, curl and jq.
#
#   make build && SERVER_CPUS=0-3 GENERATOR_CPUS=4-11 bench/soak.sh --rate 20000
set -euo pipefail
cd "$(dirname "$0")/.."
roomd=${ROOMD:-bin/roomd}
directory=$(mktemp -d)

list_node_fields() { jq -r ".nodes[] | select(.role | test(\"$1\")) | \"$2\"" "$directory/cluster.json"; }
sum_rss_mebibytes() { list_node_fields "$1" '/proc/\(.pid)/status' | xargs awk '/^VmRSS/ {sum += $2} END {print int(sum / 1024)}'; }
sum_cpu_ticks() { list_node_fields . '/proc/\(.pid)/stat' | xargs awk '{sum += $14 + $15} END {print sum}'; }
count_evictions() {
  list_node_fields controller 'http://\(.monitoring_address)/metrics' | xargs curl --silent --fail |
    awk '/^roomd_controller_evictions_total/ {sum += $2} END {print sum + 0}'
}

print_samples() {
  local format='%6s %11s %11s %8s %9s %14s %8s %9s\n' minute ticks previous_ticks=0
  printf "$format" minute cpu_percent gateway_mib host_mib store_mib controller_mib disk_mib evictions
  for ((minute = 1; ; minute++)); do
    sleep 60 >/dev/null 2>&1
    ticks=$(sum_cpu_ticks)
    printf "$format" $minute $(((ticks - previous_ticks) / 60)) \
      "$(sum_rss_mebibytes gateway)" "$(sum_rss_mebibytes host)" "$(sum_rss_mebibytes store)" "$(sum_rss_mebibytes controller)" \
      "$(du -sm "$directory" 2>/dev/null | cut -f1)" "$(count_evictions)"
    previous_ticks=$ticks
  done
}

trap 'kill $(jobs -p); wait; rm -r "$directory"' EXIT
taskset --cpu-list "${SERVER_CPUS:-0-3}" "$roomd" dev --data-dir "$directory" --base-port "${BASE_PORT:-8080}" >&2 &
until [ -f "$directory/cluster.json" ]; do
  kill -0 $!
  sleep 0.1
done
print_samples &
"$roomd" bench --data-dir "$directory" --workload bench/workloads/soak.yaml --generator-cpus "${GENERATOR_CPUS:-4-11}" "$@"
[ "$(count_evictions)" = 0 ] || { echo "a node was evicted" >&2; exit 1; }
