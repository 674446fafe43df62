# "hot-room", whose large room moves ten times.
#   roomd bench --workload bench/workloads/hot-room-move.yaml --gateway-count 40 --gateway-flag=--loops=1
name: hot-room-move
warmup: 3s
duration: 10s
classes:
  - name: hot
    rooms: 1
    sockets: 5000
    edit_rate: 200
    edit_size: 128
  - name: small
    rooms: 500
    sockets: 5
    edit_rate: 1000
    rank_offset: 10
    edit_size: 128
schedule:
  - {at: 4s, action: move, class: hot, rooms: 10, rate: 2}
