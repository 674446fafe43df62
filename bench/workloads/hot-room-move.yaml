# "hot-room", whose large room moves ten times.
# flags: --host-count 2 --gateway-count 40 --gateway-flag=--loops=1 --controller-flag=--disable-load-shedding
name: hot-room-move
warmup: 1s
duration: 8s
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
  - {at: 3s, action: move, class: hot, rooms: 10, rate: 2}
