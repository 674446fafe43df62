#!/usr/bin/env bash
# Installs the peers into bin/peers, builds roomd, and compares them. -help lists the arguments.
# It needs Linux, Go, npm and micromamba.
set -euo pipefail
cd "$(dirname "$0")/../.."
export GOBIN=$PWD/bin/peers

[ -x "$GOBIN/centrifugo" ] || go install github.com/centrifugal/centrifugo/v6@v6.9.1
[ -x "$GOBIN/nats-server" ] || go install github.com/nats-io/nats-server/v2@v2.15.3
[ -x "$GOBIN/redis/bin/redis-server" ] || micromamba create --yes --quiet --prefix "$GOBIN/redis" --channel conda-forge redis-server=8.8.0 >&2
[ -x "$GOBIN/node_modules/.bin/workerd" ] || npm install --silent --prefix "$GOBIN" workerd@1.20270101.1
go install ./cmd/roomd
go install -C bench/peers ./...

# The npm package's command may be a Node.js wrapper, which would be measured instead of workerd.
workerd_path=$(cd "$GOBIN" && node --print 'require("workerd").default')
PATH=$GOBIN:$GOBIN/redis/bin:$(dirname "$workerd_path"):$PATH
ulimit -Sn hard
exec taskset --cpu-list "${GENERATOR_CPUS:-4-15}" peers -server-cpus "${SERVER_CPUS:-0-3}" "$@"
