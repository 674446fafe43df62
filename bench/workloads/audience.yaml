# One room with 50,000 viewers and 200 cursors at 30 Hz. The viewers leave within 5 s. It needs 32 cores.
# flags: --gateway-count 8 --gateway-flag=--loops=1 --processes 14 --loops 1 --server-cpus 0-13 --generator-cpus 14-31
name: audience
warmup: 3s
duration: 20s
classes:
  - {name: talk, rooms: 1, sockets: 200, spectators: 50000, spectator_exit: {at: 10s, duration: 5s}, edit_rate: 20, cursors_per_edit: 300}
