#!/bin/sh
# Usage: bench/moves.sh [--tls] [NAME...]
# Measures moves, drains and failures once, and prints a summary last. The servers are $ROOMD,
# or else this checkout. The generator is always this checkout, so two builds get the same load.
# --tls encrypts the client connections and the links.
# It needs jq, and about 32 cores. $RESULT_DIRECTORY keeps each workload's full report.
set -eu
# shellcheck source=bench/setup.sh
. "$(dirname "$0")/setup.sh"

uses_tls=false
if [ "${1:-}" = --tls ]; then
	uses_tls=true
	shift
fi

run_workload() {
	if [ "$1" = flood ]; then
		"$generator" bench --workload flood --gateway-count 40 --gateway-flag=--loops=1 --settle-timeout 2s \
			--server-binary "$server" --tls="$uses_tls" --json
	else
		ROOMD="$generator" "$bench_directory/run.sh" "$1" --server-binary "$server" --tls="$uses_tls" --json
	fi
}

[ $# -gt 0 ] || set -- deploy drain last-survivor hot-room-move flood move-rate
status=0
for name; do
	report="${RESULT_DIRECTORY:-$scratch_directory}/$name.json"
	if run_workload "$name" >"$report"; then
		jq --raw-output --from-file "$bench_directory/moves.jq" "$report"
	else
		status=1
		echo "$name: FAILED"
	fi >>"$scratch_directory/summary"
done
echo "Latencies are in ms. TLS: $uses_tls."
cat "$scratch_directory/summary"
exit $status
