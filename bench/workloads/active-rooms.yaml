# One host with 13,000 rooms that never hibernate. Add --rolling-deploy --spare-hosts 1 to time its drain.
#   roomd bench --workload bench/workloads/active-rooms.yaml --host-count 1 --gateway-count 4 --gateway-flag=--loops=1 --processes 4
name: active-rooms
warmup: 10s
duration: 20s
classes:
  - name: board
    rooms: 13000
    sockets: {min: 1, median: 3, mean: 4.5, max: 500}
    state_size: 10KiB
    edit_rate: 13000
