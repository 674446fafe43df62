# A drain of 13,000 small rooms that begins as every sync becomes 10 ms slower.
# flags: --host-count 2 --gateway-count 4 --gateway-flag=--loops=1 --processes 4 --controller-flag=--disable-load-shedding
name: drain-slow-disk
warmup: 3s
duration: 14s
classes:
  - name: small
    rooms: 26000
    sockets: 2
    edit_rate: 5000
    rank_offset: 10
    edit_size: 128
schedule:
  - {at: 3s, action: slow-disk, delay: 10ms, duration: 10s}
  - {at: 3s, action: drain, node: host-0}
