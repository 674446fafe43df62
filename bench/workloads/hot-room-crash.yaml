# "hot-room" while each host crashes in turn.
# flags: --host-count 2 --gateway-count 40 --gateway-flag=--loops=1 --controller-flag=--disable-load-shedding
name: hot-room-crash
warmup: 1s
duration: 6s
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
  - {at: 1s, action: kill, node: host-0, duration: 1s}
  - {at: 4s, action: kill, node: host-1, duration: 1s}
