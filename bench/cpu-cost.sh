#!/bin/sh
# Usage: bench/cpu-cost.sh [FLAG...]
# Prints the servers' CPU time per edit for "studio" on four cores, at 250 and 2,000 edits/s or at $RATES.
# The last line is cpu_us_per_edit=N, for the last rate. The servers are $ROOMD, or else this checkout.
# It needs jq, taskset, and the CPUs $SERVER_CPUS (0-3) and $GENERATOR_CPUS (4-7). The flags go to "roomd bench".
set -eu
# shellcheck source=bench/setup.sh
. "$(dirname "$0")/setup.sh"

for rate in ${RATES:-250 2000}; do
	"$generator" bench --workload studio --rate "$rate" --warmup 3s --duration 7s --server-binary "$server" \
		--server-cpus "${SERVER_CPUS:-0-3}" --generator-cpus "${GENERATOR_CPUS:-4-7}" --json "$@" >"$scratch_directory/report"
	jq --raw-output '.figures | (.usage | map({(.role): (.cpu_us_per_edit | round)}) | add) as $cost |
		"\(.edits_per_second | round) edits/s: p50 \(.deliveries.p50_ms) ms, p99 \(.deliveries.p99_ms) ms, cursors p50 \(.cursors.p50_ms) ms; "
		+ "us per edit: gateways \($cost.gateway), hosts \($cost.host), stores \($cost.store), controllers \($cost.controller)",
		"cpu_us_per_edit=\($cost["all servers"])"' "$scratch_directory/report"
done
