# Five of fifteen hosts drain at once.
# flags: --host-count 15 --gateway-count 8 --gateway-flag=--loops=1 --processes 8
name: drain-third
warmup: 3s
duration: 5s
classes:
  - name: small
    rooms: 24000
    sockets: 5
    edit_rate: 5000
    rank_offset: 10
    edit_size: 128
schedule:
  - {at: 2s, action: drain, node: host-0}
  - {at: 2s, action: drain, node: host-1}
  - {at: 2s, action: drain, node: host-2}
  - {at: 2s, action: drain, node: host-3}
  - {at: 2s, action: drain, node: host-4}
