# "hot-room", in which every client offers permessage-deflate.
# Gateways that the benchmark does not start need --compression.
name: hot-room-compressed
warmup: 2s
duration: 10s
classes:
  - name: hot
    rooms: 1
    sockets: 5000
    edit_rate: 200
    edit_size: 128
    compression_share: 1
  - name: small
    rooms: 500
    sockets: 5
    edit_rate: 1000
    rank_offset: 10
    edit_size: 128
    compression_share: 1
