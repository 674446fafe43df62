# One host with 130,000 hibernated rooms. Add --rolling-deploy --spare-hosts 1 --duration 40s to time its drain.
#   roomd bench --workload bench/workloads/hibernated-rooms.yaml --host-count 1 --gateway-count 8 --gateway-flag=--loops=1 --processes 8
name: hibernated-rooms
warmup: 25s
duration: 10s
classes:
  - name: board
    rooms: 130000
    sockets: 1
    state_size: 1KiB
