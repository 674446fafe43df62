# 300 hosts and gateways of 24 loops, with 0.39 edits/s for each pair of a loop and a host. It needs 32 cores.
# flags: --host-count 300 --gateway-count 3 --store-count 6 --shard-count 24 --gateway-flag=--loops=24 --processes 4 --loops 1
name: sparse-links
warmup: 6s
duration: 15s
classes:
  - name: board
    rooms: 8000
    sockets: {min: 1, median: 3, mean: 4, max: 100}
    edit_rate: 8400
    activity: {median: 1, mean: 3, max: 100}
    edit_size: {min: 100, median: 250, mean: 1KiB, max: 100KiB}
    cursors_per_edit: 4
    subprotocol_share: 0.5
    session_duration: 5m
