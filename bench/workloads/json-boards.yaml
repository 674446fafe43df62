# Boards of JSON shapes, with frequent joins, in which every client offers permessage-deflate.
# Gateways that the benchmark does not start need --compression.
name: json-boards
warmup: 2s
duration: 10s
classes:
  - name: board
    rooms: 100
    sockets: 10
    state_size: {min: 20KiB, median: 200KiB, mean: 400KiB, max: 8MiB}
    edit_rate: 1000
    rank_offset: 10
    edit_size: {min: 300, median: 600, mean: 2KiB, max: 100KiB}
    session_duration: 10s
    subprotocol_share: 0.5
    shape_values: true
    compression_share: 1
