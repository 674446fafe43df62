#!/bin/sh
# Usage: bench/run.sh NAME [FLAG...]
# Runs workloads/NAME.yaml with the flags in its header. $ROOMD selects the binary.
set -eu
workload="$(dirname "$0")/workloads/${1:?expected the name of a file in bench/workloads, without .yaml}.yaml"
shift
# shellcheck disable=SC2046 # The header has several flags.
exec "${ROOMD:-roomd}" bench --workload "$workload" $(sed -n 's/^# flags: //p' "$workload") "$@"
