# A deploy on 45 hosts and 40 gateways, where most links carry little. It needs 32 cores.
# flags: --host-count 45 --gateway-count 40 --store-count 9 --controller-count 3 --shard-count 72 --gateway-flag=--loops=1 --processes 28 --loops 1
name: mesh
warmup: 3s
duration: 60s
classes:
  - name: board
    rooms: 90000
    sockets: {min: 1, median: 3, mean: 4.5, max: 500}
    state_size: {median: 1KiB, mean: 10KiB, max: 6MiB}
    edit_rate: 5000
    idle_share: 0.8
    activity: {median: 1, mean: 3, max: 100}
    edit_size: {min: 100, median: 250, mean: 1KiB, max: 100KiB}
    child_share: 0.2
    cursors_per_edit: 4
    subprotocol_share: 0.5
    session_duration: 5m
schedule:
  - {at: 15s, action: deploy, spares: 0, parallelism: 3}
