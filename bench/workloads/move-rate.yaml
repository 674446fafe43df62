# Small rooms move as fast as adaptive pacing allows.
# flags: --host-flag=--move-rate=1000000 --gateway-count 8 --gateway-flag=--loops=1 --processes 8 --controller-flag=--disable-load-shedding
name: move-rate
warmup: 3s
duration: 8s
classes:
  - name: small
    rooms: 24000
    sockets: 5
    edit_rate: 5000
    rank_offset: 10
    edit_size: 128
schedule:
  - {at: 2s, action: drain, node: host-0}
  - {at: 5s, action: drain, node: host-1}
