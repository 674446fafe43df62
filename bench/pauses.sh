#!/bin/sh
# Usage: bench/pauses.sh [FLAG...]
# Moves one room 40 times for each size of its state, children and sockets.
# $ROOMD selects the binary. It needs jq.
set -eu
workload=$(mktemp)
trap 'rm -f "$workload"' EXIT
echo "state children sockets: p50 and maximum in ms of the pause | edits that met a move | snapshots for joins"
while read -r state_size child_count socket_count; do
	cat >"$workload" <<-EOF
		name: pauses
		warmup: 1s
		duration: 11s
		classes:
		  - {rooms: 1, sockets: $socket_count, state_size: $state_size, edit_rate: 200, session_duration: ${socket_count}s,
		     child_share: 0.5, children: [$(seq -f 'child-%g' "$child_count" | paste -s -d , -)]}
		schedule:
		  - {at: 0s, action: move, rooms: 40, rate: 4}
	EOF
	report=$("${ROOMD:-roomd}" bench --workload "$workload" --host-count 2 --controller-flag=--disable-load-shedding --json "$@" </dev/null)
	printf '%s' "$report" | jq --raw-output --arg row "$state_size $child_count $socket_count" \
		'.figures | "\($row): " + ([.move_pauses, .edits_that_met_a_move, .joins | "\(.p50_ms) \(.max_ms)"] | join(" | "))'
done <<-EOF
	1KiB 1 2
	1MiB 1 2
	64MiB 1 2
	1MiB 1000 2
	1KiB 1 500
	1KiB 1 5000
EOF
