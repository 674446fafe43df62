# Half of 17,500 clients reconnect at once, and a tenth of all clients are slow readers.
name: reconnect
warmup: 3s
duration: 10s
classes:
  - name: small
    rooms: 3500
    sockets: 5
    edit_rate: 10000
    rank_offset: 10
    edit_size: 128
    slow_readers: {share: 0.1, pause: 5s}
schedule:
  - {at: 3s, action: kill, node: gateway-0, duration: 2s}
