# flags: --server-cpus 0-1 --generator-cpus 2-5 --settle-timeout 1s
# Beside 1,000 steady rooms, 12,000 sockets leave 0.5 s after each join and join again.
name: rejoin-storm
warmup: 2s
duration: 10s
classes:
  - {name: steady, rooms: 1000, sockets: 3, edit_rate: 2000}
  - {name: churn, rooms: 3000, sockets: 5, state_size: 10KiB, edit_rate: 0, session_duration: 500ms}
