# flags: --server-cpus 0-6 --generator-cpus 8-15 --settle-timeout 5s
# From second 6 to 12, 16 sockets in 16 rooms together upload 160 values of 1 MB per second.
name: large-writes
warmup: 0s
duration: 30s
classes:
  - {name: plain, rooms: 1000, sockets: 3, edit_rate: 1000}
  - {name: import, rooms: 16, sockets: 1, edit_size: 1000000, keys: 10, edit_rate: 160, max_unanswered: 4, rate_steps: [0, 1, 0, 0, 0]}
