# "hot-room" has no host for 3 s, so every socket closes and every client joins again.
# flags: --host-count 1 --gateway-count 40 --gateway-flag=--loops=1
name: hot-room-outage
warmup: 3s
duration: 14s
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
  - {at: 2s, action: kill, node: host-0, duration: 3s}
